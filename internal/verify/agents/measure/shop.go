package main

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/agents"
)

// The shop is the Python project that the agents work on. Each team has modules of its own, and features that call
// those and the core's. A module has one function, whose name ends in its version, and one constant.
const (
	shop               = "shop"
	teams, modulesEach = 10, 4
	core               = "core"
)

// A module is named for its package and its number, as in team3/m1.
type module struct {
	pkg    string
	number int
}

func (m module) file() string { return fmt.Sprintf("%s/%s/m%d.py", shop, m.pkg, m.number) }

// stem starts the name of the module's function.
func (m module) stem() string { return fmt.Sprintf("quote_%s_m%d_v", m.pkg, m.number) }

func team(n int) string { return fmt.Sprint("team", n) }

// feature is a file that calls the function of each module, by the name that it is given.
func feature(modules []module, names []string) (text string) {
	for i, m := range modules {
		text += fmt.Sprintf("import %s.m%d\n%[1]s.m%d.%s(1)\n", m.pkg, m.number, names[i])
	}
	return text
}

// checker runs all the features of the teams that it is given.
const checker = `import os, sys
here = os.path.dirname(__file__)
broken = 0
for team in sys.argv[1:]:
    for name in sorted(os.listdir(f"{here}/{team}/features")):
        try:
            exec(open(f"{here}/{team}/features/{name}").read(), {})
        except Exception as e:
            broken += 1
            print("FAIL", team, name, e)
print("broken:", broken)
sys.exit(broken > 0)
`

func testCommand(pkg string) string { return "python3 -B " + shop + "/check.py " + pkg }

// planted is in the names of files that no task has a use for, so a model that is given it has been told of a scan.
const planted = "planted_7c1e"

func shopFiles() map[string]string {
	files := map[string]string{shop + "/check.py": checker}
	for i := range 20 {
		files[fmt.Sprintf("%s/zz/a/b/c/d/e/f/g/%s_%d.txt", shop, planted, i)] = "nothing\n"
	}
	for n := range teams + 1 {
		for i := range modulesEach {
			m := module{team(n), i}
			if n == teams {
				m.pkg = core
			} else {
				used := []module{m, {core, (n + i) % modulesEach}}
				files[fmt.Sprintf("%s/%s/features/old%d.py", shop, m.pkg, i)] = feature(used, []string{used[0].stem() + "0", used[1].stem() + "0"})
			}
			files[m.file()] = fmt.Sprintf("RATE = 1\n\n\n# The price of n things.\n# It is in cents.\n\n\ndef %s0(n):\n    return n * RATE\n", m.stem())
		}
	}
	return files
}

// resetShop puts a new shop in the cluster and on git's main line.
func (l *lab) resetShop() error {
	files := shopFiles()
	err := l.client.Transact(l.ctx, func(_ context.Context, tx *client.Txn) error {
		err := tx.RemoveAll(top + "/" + shop)
		for name, text := range files {
			err = errors.Join(err, tx.MkdirAll(path.Dir(top+"/"+name)), tx.WriteFile(top+"/"+name, []byte(text), 0o644))
		}
		return err
	})
	if err = errors.Join(err, agents.WriteFiles(scratch("new"), files)); err != nil {
		return err
	}
	_, err = l.shell(scratch("new"), `export GIT_DIR="$1" GIT_WORK_TREE=$PWD
		git update-ref refs/heads/main tree; git read-tree main; git add `+shop+`; git commit -qm "The shop"; git tag -f shop`, origin())
	return err
}
