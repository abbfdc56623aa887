package main

import (
	"cmp"
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// input is the standard input, for a command that must have all of it or fail. Ctrl-C ends a read of it.
// That also kills the program before this one in a pipeline, so an end that comes with a signal is an error too.
func (a *app) input(ctx context.Context) io.Reader {
	out, in := io.Pipe()
	context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(in, a.stdin)
		if a.signals != nil {
			if awaitSentSignals(); len(a.signals) > 0 {
				<-ctx.Done()
			}
		}
		in.CloseWithError(cmp.Or(ctx.Err(), err))
	}()
	return out
}

// awaitSentSignals returns once any SIGINT or SIGTERM that has been sent to this process has reached its channels.
// It sends a harmless signal after them, which the kernel hands out later since its number is higher. Then it sends one
// to each thread, since the thread that took the first may still be in its handler, and takes no other until it has left that.
func awaitSentSignals() {
	const marker = syscall.SIGWINCH
	back := make(chan os.Signal, 1)
	signal.Notify(back, marker)
	defer signal.Stop(back)
	limit, cancel := context.WithTimeout(context.Background(), 2*time.Second) // the marker may be blocked, or its thread exit
	defer cancel()
	await := func(sendErr error) {
		if sendErr == nil {
			select {
			case <-back:
			case <-limit.Done():
			}
		}
	}
	await(syscall.Kill(os.Getpid(), marker))
	signalEachThread(marker, await)
}
