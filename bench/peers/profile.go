package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"
)

// profile records the measured window in client-SYSTEM.pprof, and for mews, in n1.pprof and so on.
func profile(ctx context.Context, o options, name string, st store) error {
	if err := os.MkdirAll(o.profile, 0o777); err != nil {
		return err
	}
	var group errgroup.Group
	save := func(name string, record func(io.Writer) error) {
		group.Go(func() error {
			f, err := os.Create(filepath.Join(o.profile, name+".pprof"))
			if err != nil {
				return err
			}
			return errors.Join(record(f), f.Close())
		})
	}
	save("client-"+name, func(w io.Writer) error {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return sleep(ctx, o.duration)
	})
	if m, ok := st.(*mews); ok {
		for _, n := range m.cluster.Nodes() {
			save(n.Name, func(w io.Writer) error { return m.profile(ctx, n.Addr, o.duration, w) })
		}
	}
	return group.Wait()
}

func (m *mews) profile(ctx context.Context, addr string, d time.Duration, w io.Writer) error {
	url := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%d", addr, d/time.Second)
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+m.cluster.Token())
	resp, err := (&http.Transport{TLSClientConfig: m.https, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, resp.Status)
	}
	_, err = io.Copy(w, resp.Body)
	return err
}
