package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// Root may do what others may not, and mounts without fusermount. So as root, the tests of a mount prove too little.
const nobody = "setpriv --reuid 65534 --regid 65534 --clear-groups "

// runAsUser is [shell.run] for a user who is not root.
func (s *shell) runAsUser(t *testing.T, script string, flags ...string) ran {
	if os.Geteuid() != 0 {
		return s.run(t, script, flags...)
	}
	return s.startAsUser(t, append(append([]string{"mews", "run", "-C", s.dir}, flags...), "--", "sh", "-c", prelude+script)...)
}

func (s *shell) startAsUser(t *testing.T, command ...string) ran {
	if os.Geteuid() != 0 {
		return s.start(t, command[0], command[1:]...)
	}
	nodetest.NeedTools(t, "setpriv", "fusermount3")
	check(t, os.Chmod(filepath.Dir(s.temp), 0o755))
	check(t, os.Chown(s.temp, 65534, 65534))
	start := []string{"sh", "-ec", `[ -e bin ] || { mkdir bin; ln $(command -v mews) bin || cp $(command -v mews) bin; }
		export HOME=$T PATH=$T/bin:/usr/local/bin:/usr/bin:/bin; exec ` + nobody + `"$@"`, "sh"}
	if info, err := os.Stat("/dev/fuse"); err == nil && info.Mode().Perm()&0o006 != 0o006 {
		// Distributions let everyone open the device. Where this machine does not, the test has one that only it sees.
		start = append([]string{"unshare", "-m", "sh", "-ec", `mkdir -p dev; mount -t tmpfs dev dev; mknod -m 666 dev/fuse c 10 229
			mount --bind dev/fuse /dev/fuse; exec "$@"`, "sh"}, start...)
	}
	return s.start(t, start[0], append(start[1:], command...)...)
}

var userCases = map[string]runCase{
	"copies keep their modes and times": {
		script: `echo 2 > $T/new; { cp -p f p; cp -a d e; cp -al d l; install -p g i; sed -i s/1/2/ f; cp -p $T/new new; } 2> $T/errors; test ! -s $T/errors`,
		then:   "holds p 1; holds e/sub/c 1; holds l/a 1; holds i 1; holds f 2; holds new 2",
	},
	"a file is still its user's after a change of mode": {
		script: `chmod 600 f; touch -d 2020-01-01 f; chgrp $(id -g) f; dd if=f iflag=noatime status=none; ln -s f l; touch -h l; ln l again`,
	},
}

func TestAnOrdinaryUserWorksInAMount(t *testing.T) {
	cluster := startForRuns(t)
	cases := maps.Clone(userCases)
	for _, name := range []string{
		"the mount and the commands see each other's work", "a file follows its renames while it is open", "what leaves an ignored name is committed",
		"the command may commit by itself", "a retry starts afresh", "a recursive grep relies on no more than its result",
	} {
		cases[name] = runCases[name]
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			if got := s.runAsUser(t, c.script, strings.Fields(c.flags)...); c.script == "" || got.code != c.code {
				t.Fatalf("want exit code %d, got %s", c.code, got)
			} else if got = s.runAsUser(t, c.then); got.code != exitDone {
				t.Fatalf("%s: %s", c.then, got)
			}
		})
	}
	t.Run("a mount point may be a link", func(t *testing.T) {
		t.Parallel()
		if got := cluster.newShell(t).startAsUser(t, "sh", "-c", prelude+`mkdir real; ln -s real m; mkfifo ready
			mews mount m > ready & read _ < ready; holds m/$D/f 1; kill $!; wait $!; test -z "$(ls real)"`); got.code != exitDone {
			t.Fatal(got)
		}
	})
}

// Each of these installs or starts something, and has a command that needs it, in this task and the next.
var equippedTasks = map[string]struct{ tool, install, use string }{
	"a virtual environment": {
		"python3", `python3 -m venv --without-pip .venv; echo '*' > .venv/.gitignore; echo 'X = 1' > $(echo .venv/lib/*/site-packages)/a.py`,
		`.venv/bin/python -c 'import a'`,
	},
	"node_modules, ignored as an afterthought": {
		"sh", `mkdir -p node_modules/.bin node_modules/p; cp -p /bin/true node_modules/p/a.js; ln -s ../p/a.js node_modules/.bin/true; echo node_modules > .gitignore`,
		"node_modules/.bin/true",
	},
	"what npm installs": {
		"npm", `export npm_config_cache=$T/npm npm_config_update_notifier=false; echo node_modules > .gitignore; mkdir $T/package
			echo '{"name": "p", "version": "1.0.0", "bin": {"p": "p.js"}}' > $T/package/package.json; echo '#!/usr/bin/env node' > $T/package/p.js
			tar -czf $T/p.tgz -C $T package; echo '{}' > package.json; npm install --offline --no-audit $T/p.tgz`,
		"node_modules/.bin/p",
	},
	"a build that leaves a daemon which listens": {
		"perl", "mkfifo $T/begun; setsid " + listening + "$PPID > /dev/null 2>&1 & cat $T/begun", "test -e f",
	},
	"a build that leaves a daemon": {
		"setsid", `echo '*.log' > .gitignore; mkfifo $T/up
			setsid sh -c 'exec >> daemon.log; echo started; echo > $T/up; exec tail --pid $0 -f /dev/null' $PPID > /dev/null 2>&1 < /dev/null & cat $T/up`,
		"test -e f",
	},
}

func TestTasksThatInstallOrLeaveADaemonLand(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range equippedTasks {
		for user, run := range map[string]func(*shell, *testing.T, string, ...string) ran{"as is": (*shell).run, "as an ordinary user": (*shell).runAsUser} {
			t.Run(name+"/"+user, func(t *testing.T) {
				t.Parallel()
				s := cluster.newShell(t)
				if got := run(s, t, "command -v "+c.tool+" || exit 77; cat d/a d/b; "+c.install+"; rm d/a; echo 2 > f", "--verify", c.use); got.code == 77 {
					nodetest.Need(t, c.tool, exec.ErrNotFound)
				} else if got.code != exitDone {
					t.Fatal(got)
				}
				if got := run(s, t, "holds f 2; rm -r d", "--verify", c.use); got.code != exitDone {
					t.Fatalf("the next task: %s", got)
				}
				if got := run(s, t, `test ! -e d; test -z "$(find .venv node_modules daemon.log ! -type d)"`, "--clean"); got.code != exitDone {
					t.Fatalf("the tree: %s", got)
				}
			})
		}
	}
}
