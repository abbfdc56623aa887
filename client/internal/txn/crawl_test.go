package txn

import "testing"

func TestOnlyAProgramsNameIsToldToOthers(t *testing.T) {
	for command, want := range map[string]string{
		"rg -n secret":                         "rg",
		"/usr/bin/find . -name secret":         "find",
		"cd team/secret && KEY=s3cret go test": "go",
		"KEY='two secret words' go test":       "sh",
		"KEY=$(cat secret) make":               "sh",
		`KEY=one\ secret make`:                 "sh",
		"./team/secret.sh":                     "sh",
		"cd 'a secret' && make":                "sh",
		"<b>":                                  "sh",
	} {
		if got := programOf(command); got != want {
			t.Errorf("%s: got %q, want %q", command, got, want)
		}
	}
}
