package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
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
	tx := withTwoSwapsSetAside(t, c)
	check(t, tx.Rename("f", "g"))
	var loss error
	if _, err := tx.Commit(""); err == nil {
		loss = errors.New("it has landed without the second swap")
	}
	knownbug.Expect(t, "a-rename-lets-one-patch-pass-for-several", loss, "without the second swap")
}
