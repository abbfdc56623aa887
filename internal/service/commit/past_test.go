package commit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
)

// The directories above these files have over 64 MiB of paths, but they exist, and the commit does not change them.
func TestExistingParentsDoNotCountTowardsTheLimits(t *testing.T) {
	r := connect(t)
	deep, chain := strings.Repeat(strings.Repeat("d", 249)+"/", 16), strings.Repeat("a/", 15)
	var files []*api.Change
	for half := range 2 {
		var dirs []*api.Change
		for i := range 530 {
			dir := fmt.Sprint(deep, half, "-", i, "/", chain, "a")
			dirs, files = append(dirs, &api.Change{Path: dir, Op: &api.Change_Mkdir_{Mkdir: &api.Change_Mkdir{}}}), append(files, put(dir+"/f"))
		}
		r.land(dirs...)
	}
	r.land(files...)
}
