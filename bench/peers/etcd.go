package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-works/mews/workspace"
)

// A directory's key stands for its set of names: whoever changed that would put the key too.
func dirKey(dir workspace.Path) []byte { return []byte("d/" + dir) }
func fileKey(p workspace.Path) []byte  { return []byte("f/" + p) }

// etcd has one connection to each member, and deals the workers out among them.
// Commits go straight to the leader. Should that change, the old one forwards them.
type etcd struct {
	etcdCluster
	conns  []*grpc.ClientConn
	leader pb.KVClient
}

func startEtcd(ctx context.Context, o options, dir string) (store, error) {
	e := new(etcd)
	err := e.launch(ctx, o, dir)
	if err == nil {
		err = e.connect(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

func (e *etcd) connect(ctx context.Context) error {
	const window = 16 << 20 // a fixed one spares both sides the pings that would size it
	for i, addr := range e.addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(credentials.NewTLS(e.id.client)),
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
		if err != nil {
			return err
		}
		e.conns = append(e.conns, conn)
		if err := e.await(ctx, func(ctx context.Context) error { _, err := e.begin(ctx, i); return err }); err != nil {
			return err
		}
		status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return err
		} else if i == 0 || status.Leader == status.Header.MemberId {
			e.leader = pb.NewKVClient(conn)
		}
	}
	return nil
}

func (e *etcd) close() (err error) {
	for _, conn := range e.conns {
		err = errors.Join(err, conn.Close())
	}
	return errors.Join(err, e.stop())
}

func (e *etcd) describe(ctx context.Context) (string, error) {
	status, err := pb.NewMaintenanceClient(e.conns[0]).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return "", err
	}
	cipher, err := cipherAt(ctx, e.addrs[0], e.id.client)
	return fmt.Sprintf("etcd %s, GOMAXPROCS %d, %s, %d MiB in use", status.Version, e.procs, cipher, status.DbSizeInUse>>20), err
}

func (e *etcd) load(ctx context.Context, paths []workspace.Path) error {
	const filesAtOnce, batchesAtOnce = 200, 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	for batch := range slices.Chunk(paths, filesAtOnce) {
		group.Go(func() error {
			var puts []*pb.RequestOp
			for i, p := range batch {
				if i == 0 || p.Parent() != batch[i-1].Parent() {
					puts = append(puts, put(dirKey(p.Parent()), nil))
				}
				puts = append(puts, put(fileKey(p), original(p)))
			}
			_, err := pb.NewKVClient(e.conns[0]).Txn(ctx, &pb.TxnRequest{Success: puts})
			return err
		})
	}
	return group.Wait()
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

// begin takes its revision from a linearizable read at the worker's member. That member has
// then applied the revision, so it can answer all the other reads alone, and never lags them.
func (e *etcd) begin(ctx context.Context, worker int) (txn, error) {
	member := pb.NewKVClient(e.conns[worker%len(e.conns)])
	resp, err := member.Range(ctx, &pb.RangeRequest{Key: dirKey(workspace.Root)})
	return &etcdTxn{ctx: ctx, member: member, leader: e.leader, revision: resp.GetHeader().GetRevision()}, err
}

type etcdTxn struct {
	ctx            context.Context
	member, leader pb.KVClient
	revision       int64
	unchanged      []*pb.Compare
}

// relyOn makes the commit fail if key has changed since the snapshot.
func (t *etcdTxn) relyOn(key []byte) {
	t.unchanged = append(t.unchanged, &pb.Compare{
		Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: t.revision + 1},
	})
}

func (t *etcdTxn) read(p workspace.Path) ([]byte, error) {
	resp, err := t.member.Range(t.ctx, &pb.RangeRequest{Key: fileKey(p), Revision: t.revision, Serializable: true})
	if err != nil || len(resp.Kvs) == 0 {
		return nil, err
	}
	t.relyOn(fileKey(p))
	return resp.Kvs[0].Value, nil
}

func (t *etcdTxn) list(dir workspace.Path) ([]string, error) {
	from, to := fileKey(dir+"/"), fileKey(dir+"0") // '0' follows '/'
	resp, err := t.member.Range(t.ctx, &pb.RangeRequest{Key: from, RangeEnd: to, KeysOnly: true, Revision: t.revision, Serializable: true})
	names := make([]string, len(resp.GetKvs()))
	for i, kv := range resp.GetKvs() {
		names[i] = string(kv.Key[len(from):])
	}
	t.relyOn(dirKey(dir))
	return names, err
}

func (t *etcdTxn) commit(writes []write) error {
	req := &pb.TxnRequest{Compare: t.unchanged}
	for _, w := range writes {
		req.Success = append(req.Success, put(fileKey(w.path), w.data))
	}
	resp, err := t.leader.Txn(t.ctx, req)
	if err == nil && !resp.Succeeded {
		return errAborted
	}
	return err
}
