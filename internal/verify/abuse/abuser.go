package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

const (
	identity = "mallory"
	// home is the directory that the abuser may write. With its slash it is eight bytes, which collide relies on.
	home = "scratch"
)

// An abuser has a token and a connection to each node. It counts the replies that it gets, to show that the abuse took place.
type abuser struct {
	*stage
	grant *api.Grant
	token api.Token
	nodes []node

	mu      sync.Mutex
	conns   []*grpc.ClientConn
	replies map[string]*replies
	// outlived is the longest that a search went on after its token was revoked.
	outlived time.Duration
}

type replies struct {
	count   int
	example string
}

type node struct {
	api.MewsClient
	conn *grpc.ClientConn
	addr string
}

// connect gets a new token, and dials each node with it.
func (a *abuser) connect(ctx context.Context) error {
	token, err := a.admin.CreateToken(ctx, a.grant, time.Hour)
	if err != nil {
		return err
	}
	if a.token, _, err = api.ParseToken(token); err != nil {
		return err
	}
	a.nodes = nil
	for _, addr := range a.cluster.Addrs() {
		n, err := a.dial(addr, a.token)
		if err != nil {
			return err
		}
		a.nodes = append(a.nodes, n)
	}
	return nil
}

func (a *abuser) dial(addr string, token api.Token, opts ...grpc.DialOption) (node, error) {
	conn, err := grpc.NewClient("passthrough:///"+addr, append(opts,
		grpc.WithTransportCredentials(credentials.NewTLS(token.Pin.TLS())), grpc.WithPerRPCCredentials(token.Bearer()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(1<<31-1), grpc.WaitForReady(true)),
	)...)
	if err != nil {
		return node{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns = append(a.conns, conn)
	return node{api.NewMewsClient(conn), conn, addr}, nil
}

func (a *abuser) hangUp() {
	for _, conn := range a.conns {
		_ = conn.Close() // some are closed already
	}
}

// swarm has so many callers, dealt out over the nodes, each make a call again and again until ctx ends.
func (a *abuser) swarm(ctx context.Context, callers int, call func(n node, caller int) error) {
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := call(a.nodes[caller%len(a.nodes)], caller); err != nil && ctx.Err() != nil {
					a.count("unanswered at the end", "")
				} else {
					a.note(err)
				}
			}
		})
	}
	running.Wait()
}

func (a *abuser) note(err error) {
	if err == nil {
		a.count("served", "")
		return
	}
	if _, overHTTP := errors.AsType[*workspace.Error](err); !overHTTP {
		err = api.FromStatus(err)
	}
	a.count(string(workspace.KindOf(err)), fmt.Sprintf(": %.160q", err.Error()))
}

func (a *abuser) count(kind, example string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.replies[kind] == nil {
		a.replies[kind] = &replies{example: example}
	}
	a.replies[kind].count++
}

func (a *abuser) tally() (lines []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(a.replies)) {
		lines = append(lines, fmt.Sprintf("%d %s%s", a.replies[kind].count, kind, a.replies[kind].example))
	}
	return lines
}

// encoded is a message in parts, which protobuf merges. A large part is encoded once, so the abuser's own CPU does not hold it back.
type encoded [][]byte

type codec struct{ api.Codec }

func (c codec) Marshal(v any) (parts mem.BufferSlice, _ error) {
	e, ok := v.(encoded)
	if !ok {
		return c.Codec.Marshal(v)
	}
	for _, part := range e {
		parts = append(parts, mem.SliceBuffer(part))
	}
	return parts, nil
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	if v == nil { // the abuser does not care what the reply says
		return nil
	}
	return c.Codec.Unmarshal(data, v)
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := m.MarshalVT() // it cannot fail on a message that was built here
	return data
}

// commit begins a transaction, and commits it with an encoded CommitRequest.
func (n node) commit(ctx context.Context, request []byte) error {
	begun, err := n.Begin(ctx, &api.BeginRequest{})
	if err != nil {
		return err
	}
	head := encode(&api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Issued: begun.Issued})
	return n.conn.Invoke(ctx, api.Mews_Commit_FullMethodName, encoded{head, request}, nil)
}

func changes(list ...*api.Change) []byte { return encode(&api.CommitRequest{Changes: list}) }

func put(path string, content *api.Content) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Put_{Put: &api.Change_Put{Content: content}}}
}

// plant makes what an abuse needs to find in the tree, and returns a snapshot that has it.
// An admin does so, because anyone might have, and the abuser's limits should not spoil the preparation.
func (a *abuser) plant(ctx context.Context, list ...*api.Change) (snapshot uint64, _ error) {
	token, _, err := api.ParseToken(a.cluster.Token())
	if err != nil {
		return 0, err
	}
	n, err := a.dial(a.nodes[0].addr, token)
	if err != nil {
		return 0, err
	}
	if err := n.commit(ctx, changes(list...)); err != nil {
		return 0, err
	}
	begun, err := n.Begin(ctx, &api.BeginRequest{})
	return begun.GetSnapshot(), err
}

func (a *abuser) plantFile(ctx context.Context, path string, data []byte) (snapshot uint64, _ error) {
	content, err := a.admin.Upload(ctx, bytes.NewReader(data))
	if err != nil {
		return 0, err
	}
	return a.plant(ctx, put(path, content))
}

func httpTLS(token api.Token) *tls.Config {
	config := token.Pin.TLS()
	config.NextProtos = []string{"http/1.1"}
	return config
}

// send makes one HTTP request, on a connection of its own.
func send(ctx context.Context, bearer, method, addr, path string, body io.Reader) (*http.Response, error) {
	token, _, err := api.ParseToken(bearer)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, method, "https://"+addr+path, body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+bearer)
	return (&http.Transport{TLSClientConfig: httpTLS(token), DisableKeepAlives: true}).RoundTrip(req)
}
