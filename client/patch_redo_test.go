package client_test

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func TestEachPatchThatWasSetAsideMustBeMadeAgain(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	const lost, again, other = "swap f [1] [me]", "swap f [2] [me]", "swap f [3] [too]"
	for _, test := range []struct {
		before, tooFew, rest []string
		want                 string
	}{
		{[]string{lost, other}, []string{again}, []string{other}, "[you][me][too]"},
		{[]string{lost, "append f +"}, []string{again}, []string{"append f anew"}, "[you][me][3]anew"},
		{[]string{lost, "append f +"}, []string{"append f +"}, []string{again}, "[you][me][3]+"},
		{[]string{lost, "append f a", "append f b"}, []string{again, "append f a"}, []string{"append f b"}, "[you][me][3]ab"},
		{[]string{lost, other}, []string{again}, []string{"drop f", other}, "[you][2][too]"},
		{[]string{lost, other}, []string{again}, []string{"put f whole"}, "whole"},
		{[]string{lost}, nil, []string{"append f [me]"}, "[you][2][3][me]"},
	} {
		plant(t, c, "f=[1][2][3]")
		tx := begin(t, c)
		take(tx, test.before...)
		others(t, c, "swap f [1] [you]")
		tx = retry(t, tx, "f")
		check(t, tx.Given(client.View{Kind: client.Newest, Path: "f"}))
		if take(tx, test.tooFew...); test.tooFew != nil {
			conflicts, err := tx.Check()
			if check(t, err); len(conflicts) != 1 || !strings.Contains(conflicts[0].Advice, "make each again") {
				t.Fatalf("after %q and then %q, the conflicts are %v", test.before, test.tooFew, conflicts)
			}
			wantAbort(t, tx, "f")
			tx, _, err = tx.Retry()
			check(t, err)
		}
		take(tx, test.rest...)
		commit(t, tx)
		wantTree(t, begin(t, c), "f="+test.want)
	}
}

// withTwoSwapsSetAside has made one of them again.
func withTwoSwapsSetAside(t *testing.T, c *client.Client) *client.Txn {
	plant(t, c, "f=[1][2][3]")
	tx := begin(t, c)
	take(tx, "swap f [1] [me]", "swap f [3] [too]")
	others(t, c, "swap f [1] [you]")
	tx = retry(t, tx, "f")
	check(t, tx.Given(client.View{Kind: client.Newest, Path: "f"}))
	take(tx, "swap f [2] [me]")
	return tx
}

func TestASecondRetryKeepsAnAppendThatWasMadeSinceTheFirst(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	tx := withTwoSwapsSetAside(t, c)
	take(tx, "append f note")
	others(t, c, "swap f [2] [them]")
	tx, _, err := tx.Retry()
	check(t, err)
	check(t, tx.Given(client.View{Kind: client.Newest, Path: "f"}))
	take(tx, "swap f [them] [me]", "swap f [3] [too]")
	if conflicts, err := tx.Check(); len(conflicts) == 0 {
		t.Fatalf("it would land without the append (%v)", err)
	}
	take(tx, "append f note")
	commit(t, tx)
	wantTree(t, begin(t, c), "f=[you][me][too]note")
}

func TestARenameDoesNotLetOneSwapStandForTwo(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	const lost, again, other, rename = "swap f [1] [me]", "swap f [2] [me]", "swap f [3] [too]", "mv f g"
	const againThere, otherThere = "swap g [2] [me]", "swap g [3] [too]"
	long := strings.Repeat("x", 5000)
	for _, test := range []struct {
		before, tooFew, rest []string
		want                 string
	}{
		{[]string{lost, other}, []string{again, rename}, []string{otherThere}, "g=[you][me][too]"},
		{[]string{lost, other}, []string{rename, againThere}, []string{otherThere}, "g=[you][me][too]"},
		{[]string{lost, other}, []string{rename, againThere, "mv g f"}, []string{other}, "f=[you][me][too]"},
		{[]string{lost, other}, []string{again, rename}, []string{"put g whole"}, "g=whole"},
		{[]string{lost, other}, []string{again, rename}, []string{"drop f"}, "g=[you][me][3]"},
		{[]string{lost, other}, []string{rename, "append f moved"}, []string{againThere, otherThere}, "f=moved g=[you][me][too]"},
		{[]string{lost, other}, []string{again, "chmod+x f"}, []string{other}, "f*=[you][me][too]"},
		{[]string{lost, other}, []string{"chmod+x f", again}, []string{other}, "f*=[you][me][too]"},
		{[]string{lost, other, rename}, []string{rename, againThere}, []string{otherThere}, "g=[you][me][too]"},
		{[]string{lost, "append f +"}, []string{again, rename}, []string{"append g anew"}, "g=[you][me][3]anew"},
		{[]string{rename, "append g " + long, "append g +"}, []string{rename, "append g " + long}, []string{"append g +"}, "g=[you][2][3]" + long + "+"},
	} {
		plant(t, c, "f=[1][2][3]")
		tx := retriedOnDisk(t, c, test.before...)
		take(tx(), test.tooFew...)
		if conflicts, err := tx().Check(); len(conflicts) != 1 || !strings.Contains(conflicts[0].Advice, "make each again") {
			t.Errorf("after %.20q and then %.20q, the conflicts are %v (%v)", test.before, test.tooFew, conflicts, err)
		}
		take(tx(), test.rest...)
		commit(t, tx())
		wantTree(t, begin(t, c), test.want)
	}
}

// retriedOnDisk takes some steps, loses f to another's swap, and is given that. It returns a way to load the retry from its journal.
func retriedOnDisk(t *testing.T, c *client.Client, steps ...string) func() *client.Txn {
	dir := t.TempDir()
	first, err := c.BeginIn(t.Context(), dir)
	check(t, err)
	defer first.Close()
	take(first, steps...)
	others(t, c, "swap f [1] [you]")
	next := retry(t, first, "f")
	defer next.Close()
	check(t, next.Given(client.View{Kind: client.Diff, Path: "f"}))
	return func() *client.Txn {
		tx, err := c.Resume(t.Context(), dir, client.Successor(dir, next.ID()))
		check(t, err)
		t.Cleanup(func() { tx.Close() })
		return tx
	}
}

func TestASecondRetryOwesTheAppendsOfBothTries(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	half := workspace.MaxPatchBytes/2 + 1
	for _, test := range []struct{ first, second, besides string }{
		{"a", "b", "chmod+x f"},
		{strings.Repeat("a", half), strings.Repeat("b", half), "swap f [2] [me]"}, // more than one commit could have
	} {
		plant(t, c, "f=[1][2][3]")
		tx := retriedOnDisk(t, c, "swap f [1] [me]", "swap f [3] [too]", "append f "+test.first)
		take(tx(), "append f "+test.second, test.besides)
		others(t, c, "swap f [2] [them]")
		next, _, err := tx().Retry()
		check(t, err)
		next.Close()
		check(t, tx().Given(client.View{Kind: client.Diff, Path: "f"}))
		take(tx(), "swap f [them] [me]", "swap f [3] [too]", "append f "+test.first)
		if conflicts, err := tx().Check(); len(conflicts) == 0 {
			t.Errorf("after %q, it would land without the second append (%v)", test.besides, err)
		}
		take(tx(), "append f "+test.second)
		commit(t, tx())
	}
}
