package main

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

// conflict takes the steps that "mews run" takes between a model's turns. It does without a mount, which would need FUSE.
func (d *demo) conflict(ctx context.Context) error {
	d.act("Make two agents collide, and repair the damage in place")
	commit := func(text string) error {
		return d.client.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
			return tx.WriteFile("shop/cart.go", []byte(text), 0o644)
		})
	}
	if err := commit("func Total() int\n"); err != nil {
		return err
	}
	ada, err := d.client.Begin(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(ada.WriteFile("web/checkout.html", []byte("<h1>Checkout</h1>"), 0o644), callTheCart(ada)); err != nil {
		return err
	}
	d.say("Ada builds a checkout page, reads shop/cart.go, and calls Total() from web/checkout.go.")
	d.say("Meanwhile Bob renames Total to Subtotal, and commits.")
	if err := commit("func Subtotal() int\n"); err != nil {
		return err
	}
	if _, err = ada.Commit(""); !errors.Is(err, workspace.Conflicted) {
		return cmp.Or(err, errors.New("a commit that rested on a stale read has landed"))
	}
	d.say("They wrote no file in common, so git would merge them, and break the build. Ada is told:")
	if ada, err = d.tell(ctx, ada); err != nil {
		return err
	}
	d.say("She does not start again. Her work has moved to the present, and she mends one line of it.")
	if err := callTheCart(ada); err != nil {
		return err
	}
	at, err := ada.Commit("Show the total at checkout")
	if err != nil {
		return err
	}
	tree := d.client.At(ctx, at)
	call, _ := tree.ReadFile("web/checkout.go")
	if _, err := tree.Stat("web/checkout.html"); err != nil || string(call) != "Subtotal()" {
		return cmp.Or(err, errors.New("the stale call has landed"))
	}
	d.shown("the page lands with a call to %s, and the stale call was never seen by anyone", call)
	return nil
}

// callTheCart calls whatever function the cart offers.
func callTheCart(tx *client.Txn) error {
	cart, err := tx.ReadFile("shop/cart.go")
	if err != nil {
		return err
	}
	return tx.WriteFile("web/checkout.go", []byte(strings.Fields(string(cart))[1]), 0o644)
}

// tell retries, and shows the conflicts, which clears them.
func (d *demo) tell(ctx context.Context, tx *client.Txn) (*client.Txn, error) {
	tx, conflicts, err := tx.Retry()
	if err != nil {
		return nil, err
	}
	for _, account := range diff.Accounts(tx, conflicts) {
		text, _ := account.Diff(ctx, d.client, tx.Snapshot())
		d.say("  %s %s", red("✗"), account.Conflicts[0])
		for line := range strings.Lines(text) {
			d.say("    %s", faint(strings.TrimSpace(line)))
		}
		err = cmp.Or(err, tx.Given(account.View()))
	}
	return tx, err
}
