package client

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// survey is the pace of calls that ask every node in turn. They work without a
// quorum, when no probe does, so watching could not tell a silent node from the rest.
var survey = pace{patience: 5 * time.Second}

// Init founds a cluster on the nodes at addrs, and returns once it serves.
// If they already belong to one, the error has the kind Exist.
func (c *Client) Init(ctx context.Context, addrs []string, settings *api.Settings) error {
	return c.administer(ctx, "init", pace{patience: c.timeout}, func(ctx context.Context, n *node) error {
		_, err := n.admin.Init(ctx, &api.InitRequest{Addrs: addrs, Settings: settings})
		return err
	})
}

// Status reports on every node and shard.
func (c *Client) Status(ctx context.Context) (resp *api.StatusResponse, err error) {
	err = c.administer(ctx, "status", survey, func(ctx context.Context, n *node) (err error) {
		resp, err = n.admin.Status(ctx, &api.StatusRequest{})
		return err
	})
	return resp, err
}

// Cluster is the name that [Client.Status] gives the cluster. It takes no admin's token.
func (c *Client) Cluster(ctx context.Context) (name string, err error) {
	_, err = c.call(ctx, c.anyNode(), quick, func(ctx context.Context, n *node) error {
		resp, err := n.mews.Begin(ctx, &api.BeginRequest{})
		name = resp.GetCluster()
		return err
	})
	return name, failed("begin", workspace.Root, err)
}

// Cut starts a new shard at each directory, which need not exist yet.
func (c *Client) Cut(ctx context.Context, dirs ...string) error {
	req := &api.CutRequest{}
	for _, dir := range dirs {
		req.Paths = append(req.Paths, api.Escape(dir))
	}
	p := long
	p.extra = time.Duration(len(dirs)) * time.Second
	return c.administer(ctx, "cut", p, func(ctx context.Context, n *node) error {
		_, err := n.admin.Cut(ctx, req)
		return err
	})
}

// DeclareLost tells the cluster that the named node's disk is gone for good.
func (c *Client) DeclareLost(ctx context.Context, name string) error {
	p := survey
	p.patience *= 2 // the node may wait several times for a silent one, and another might refuse what this one has done
	return c.administer(ctx, "declare lost", p, func(ctx context.Context, n *node) error {
		_, err := n.admin.DeclareLost(ctx, &api.DeclareLostRequest{Node: name})
		return err
	})
}

// ConfirmDisk tells the named node, which [Client.Status] shows as unconfirmed, that its disk is not an old copy.
// It is refused while an address in that node's --join does not answer.
func (c *Client) ConfirmDisk(ctx context.Context, name string) error {
	return c.confirmDisk(ctx, &api.ConfirmDiskRequest{Node: name})
}

// ForceConfirmDisk is [Client.ConfirmDisk], even if addresses in the node's --join do not answer.
func (c *Client) ForceConfirmDisk(ctx context.Context, name string) error {
	return c.confirmDisk(ctx, &api.ConfirmDiskRequest{Node: name, Force: true})
}

func (c *Client) confirmDisk(ctx context.Context, req *api.ConfirmDiskRequest) error {
	return c.administer(ctx, "confirm", survey, func(ctx context.Context, n *node) error {
		_, err := n.admin.ConfirmDisk(ctx, req)
		return err
	})
}

// Drain starts moving every replica off the named node, or with false, lets it have them again.
func (c *Client) Drain(ctx context.Context, name string, drain bool) error {
	return c.administer(ctx, "drain", survey, func(ctx context.Context, n *node) error {
		_, err := n.admin.Drain(ctx, &api.DrainRequest{Node: name, Cancel: !drain})
		return err
	})
}

// Remove takes a drained node out of the cluster. While it has replicas, the error has the kind NotEmpty.
func (c *Client) Remove(ctx context.Context, name string) error {
	return c.administer(ctx, "remove", survey, func(ctx context.Context, n *node) error {
		_, err := n.admin.Remove(ctx, &api.RemoveRequest{Node: name})
		return err
	})
}

// Release ends the reservations of a transaction or an identity, and returns how many transactions had any.
func (c *Client) Release(ctx context.Context, req *api.ReleaseRequest) (released int, err error) {
	err = c.administer(ctx, "release", survey, func(ctx context.Context, n *node) error {
		resp, err := n.admin.Release(ctx, req)
		released = int(resp.GetReleased())
		return err
	})
	return released, err
}

func (c *Client) administer(ctx context.Context, op string, p pace, do request) error {
	_, err := c.call(ctx, c.anyNode(), p, func(ctx context.Context, n *node) error {
		// Operators call when nodes are down: spend no patience on one that does not even greet us.
		if err := n.connect(ctx, 2*quick.patience); err != nil {
			return err
		}
		return do(ctx, n)
	})
	return failed(op, workspace.Root, err)
}

// Hot returns the paths that have lately cost agents most time, and what to do about each.
func (c *Client) Hot(ctx context.Context) (resp *api.HotResponse, err error) {
	_, err = c.call(ctx, c.anyNode(), quick, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.Hot(ctx, &api.HotRequest{})
		return err
	})
	return resp, failed("hot", workspace.Root, err)
}
