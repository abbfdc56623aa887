// Command defences shows that the tests can fail. It takes each of the server's
// defences away in turn, and runs the test that should notice.
//
//	go run ./internal/verify/defences [NAME...]
//
// The source is never touched, and has no switch for any of this: each removal
// is a small replacement of text, which reaches the compiler through an overlay.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"time"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "defences:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	uncaught := 0
	for _, d := range chosen {
		began := time.Now()
		verdict, detail := d.try(ctx, root)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fmt.Printf("%-7s %-20s %4.0fs  %s\n", verdict, d.name, time.Since(began).Seconds(), detail)
		if verdict != caught {
			uncaught++
		}
	}
	if uncaught > 0 {
		return fmt.Errorf("%d of %d removals were not caught", uncaught, len(chosen))
	}
	return nil
}

func choose(names []string) (chosen []defence, err error) {
	if len(names) == 0 {
		return defences, nil
	}
	var known []string
	for _, d := range defences {
		known = append(known, d.name)
	}
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no defence %q; choose from %v", name, known)
		}
		chosen = append(chosen, defences[i])
	}
	return chosen, nil
}
