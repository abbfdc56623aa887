package gitrepo

import (
	"testing"
	"time"
)

func TestAnyAuthorMakesASignatureThatGitCanParse(t *testing.T) {
	for who, want := range map[string]string{
		"Ada L <ada@example.com>": "Ada L <ada@example.com>",
		"ada@host":                "ada <ada@host>",
		"agent 7":                 "agent 7 <>",
		"<ada@host>":              "ada@host <ada@host>",
		"a>\nparent x <<b\x00>>":  "a parent x <b>",
		" <> ":                    "unknown <>",
		"":                        "mews <mews@localhost>",
	} {
		if s := Signature(who, time.Time{}); s.String() != want {
			t.Errorf("%q signs as %q, want %q", who, s.String(), want)
		}
	}
}
