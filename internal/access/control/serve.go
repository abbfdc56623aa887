package control

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"

	"github.com/kestrel-works/mews/workspace"
)

// A Caller is who has made a call.
type Caller struct {
	Dir workspace.Path // the directory that it called
	PID int            // of its thread
}

// A Mux has the handlers of one mount. The zero value has none.
type Mux struct {
	// Failed, if set, is told of each error that a handler returns, before its caller is.
	Failed func(method string, err error)

	handlers sync.Map
}

type handler func(context.Context, Caller, json.RawMessage, io.Writer) error

// Handle sets the handler of a method. Its context ends when the caller goes away.
func Handle[R any](m *Mux, method string, fn func(ctx context.Context, from Caller, request R, reply io.Writer) error) {
	m.handlers.Store(method, handler(func(ctx context.Context, from Caller, body json.RawMessage, reply io.Writer) error {
		var request R
		if err := json.Unmarshal(body, &request); err != nil {
			return err
		}
		return fn(ctx, from, request, reply)
	}))
}

// An Exchange is the mount's end of one call.
type Exchange struct {
	mux    *Mux
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	request []byte
	started bool
	owed    bool // the handler waits to hear that its last output has been passed on

	output chan []byte
	passed chan struct{}
	ended  chan struct{}
	err    error // once ended
}

// Accept returns an exchange, which must be closed.
func (m *Mux) Accept(ctx context.Context) *Exchange {
	x := &Exchange{mux: m, output: make(chan []byte), passed: make(chan struct{}, 1), ended: make(chan struct{})}
	x.ctx, x.cancel = context.WithCancel(ctx)
	return x
}

// Close is for when the caller has closed the directory.
func (x *Exchange) Close() { x.cancel() }

// Is reports whether an ioctl belongs to a call.
func Is(command uint32) bool { return command == send || command == receive }

// Ioctl takes one step. The context is that of the kernel's request, which a signal may interrupt.
func (x *Exchange) Ioctl(ctx context.Context, from Caller, command uint32, in, out []byte) syscall.Errno {
	const mostRequestBytes = 256 << 20
	x.mu.Lock()
	defer x.mu.Unlock()
	if command == send && len(in) == frameBytes && !x.started && len(x.request) < mostRequestBytes {
		_, data := decode(in)
		x.request = append(x.request, data...)
		return 0
	} else if command != receive || len(out) < frameBytes {
		return syscall.EINVAL
	}
	if clear(out); !x.started {
		x.started = true
		go x.run(from)
	} else if x.owed {
		x.owed = false
		x.passed <- struct{}{}
	}
	select {
	case data := <-x.output:
		encode(out, more, data)
		x.owed = true
	case <-x.ended:
		x.conclude(out)
	case <-ctx.Done():
		return syscall.EINTR
	}
	return 0
}

func (x *Exchange) conclude(frame []byte) {
	if x.err == nil {
		encode(frame, done, nil)
		return
	}
	kind, _ := errors.AsType[workspace.ErrorKind](x.err)
	failure, _ := json.Marshal(workspace.Error{Kind: kind, Message: x.err.Error()}) // it cannot fail
	encode(frame, failed, failure)
}

func (x *Exchange) run(from Caller) {
	defer close(x.ended)
	var call envelope
	if x.err = json.Unmarshal(x.request, &call); x.err != nil {
		return
	}
	if h, ok := x.mux.handlers.Load(call.Method); ok {
		x.err = h.(handler)(x.ctx, from, call.Request, &replyWriter{x: x})
		if x.err != nil && x.ctx.Err() == nil && x.mux.Failed != nil {
			x.mux.Failed(call.Method, x.err)
		}
	} else {
		x.err = workspace.Errorf(workspace.Invalid, `this mount does not answer %q; start the program with "mews run"`, call.Method)
	}
}

type replyWriter struct {
	mu sync.Mutex
	x  *Exchange
}

func (w *replyWriter) Write(data []byte) (n int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for part := range slices.Chunk(data, frameBytes-headerBytes) {
		select {
		case w.x.output <- part:
		case <-w.x.ctx.Done():
			return n, io.ErrClosedPipe
		}
		select {
		case <-w.x.passed:
			n += len(part)
		case <-w.x.ctx.Done():
			return n, io.ErrClosedPipe
		}
	}
	return n, nil
}

// Tagged lets several streams share a reply. Each write that the caller is given starts with the tag of one of them.
func Tagged(reply io.Writer, tag byte) io.Writer { return tagged{reply, tag} }

type tagged struct {
	reply io.Writer
	tag   byte
}

func (t tagged) Write(data []byte) (n int, _ error) {
	for part := range slices.Chunk(data, frameBytes-headerBytes-1) {
		if _, err := t.reply.Write(append([]byte{t.tag}, part...)); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}
