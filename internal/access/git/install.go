package git

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

const markerFile = "mews"

// Marker is the files of the .git at the top of the repository, by their paths in it. Tools look there to tell that they are
// in a repository, and on which branch. It is enough of one that the real git, and any library, looks no further up, and
// it needs an extension that none of them has. So they stop, and the name of the extension is their error message.
var Marker = map[string]string{
	markerFile:       "This repository is a mews transaction. Only the git that \"mews run\" puts on PATH can work in it.\n",
	"HEAD":           "ref: " + mini.Branch + "\n",
	"config":         "[core]\n\trepositoryformatversion = 1\n[extensions]\n\tthis-is-a-mews-mount--run-plain-git-in-bash--not-by-full-path-or-under-sh-l = true\n",
	"objects/none":   "",
	"refs/none.lock": "",
}

// Install makes the mews that is in bin answer to "git" too, and returns what to add to the environment of programs
// that have bin first on their PATH. If there is no real git it does nothing, so that none seems to be installed.
func Install(bin string) (env []string, _ error) {
	shim, startup := filepath.Join(bin, "git"), filepath.Join(bin, "bash-env")
	if err := os.Remove(shim); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if _, missing := mini.RealGit(); missing != nil {
		return nil, nil
	}
	// Harnesses run commands with "bash -lc", whose profile sets PATH afresh. Bash reads BASH_ENV after that.
	script := fmt.Sprintf("if shopt -q login_shell; then PATH=%s:$PATH; fi\n", quote(bin))
	if theirs := os.Getenv("BASH_ENV"); theirs != "" && theirs != startup {
		script = fmt.Sprintf("if [ -r \"%s\" ]; then . \"%[1]s\"; fi\n", strings.ReplaceAll(theirs, `"`, `\"`)) + script // which bash would expand too
	}
	return []string{"BASH_ENV=" + startup}, errors.Join(os.Symlink("mews", shim), os.WriteFile(startup, []byte(script), 0o644))
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
