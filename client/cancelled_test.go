package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-works/mews/client"
)

func TestADoomedAttemptIsRedoneHoweverItReportsItsCancellation(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "f=1")
	errKilled, attempts := errors.New("signal: killed"), 0
	check(t, c.Transact(t.Context(), func(ctx context.Context, tx *client.Txn) error {
		data, err := tx.ReadFile("f")
		if attempts++; err == nil && attempts == 1 {
			others(t, c, "put f 2")
			<-ctx.Done()
			return errKilled
		}
		return errors.Join(err, tx.WriteFile("copy", data, 0o644))
	}))
	wantFile(t, begin(t, c), "copy", "2")

	if err := c.Transact(t.Context(), func(context.Context, *client.Txn) error { return errKilled }); !errors.Is(err, errKilled) {
		t.Errorf("an attempt that fails by itself gave %v", err)
	}
}
