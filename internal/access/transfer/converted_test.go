package transfer_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// importConverted imports a fresh checkout, in which git has converted every file but plain.
func importConverted(t *testing.T, c *client.Client, to workspace.Path) disk {
	d := newRepo(t, `printf '.gitattributes eol=crlf\n*.bat text eol=crlf\n/*.c ident\n' > .gitattributes; mkdir d; echo '* text=auto eol=crlf ident' > d/.gitattributes
		echo '$Id$' | tee v.c > d/v.c; echo a | tee w.bat x.bat d/w.bat > plain; seq 20000 > large.bat`)
	d.sh("git ls-files | xargs rm; git checkout -q .")
	importFiles(t, c, d, to)
	return d
}

// clonesAs checks that a fresh clone has the bytes that mews has.
func (d disk) clonesAs(c *client.Client, from workspace.Path) {
	d.t.Helper()
	clone := newDisk(d.t)
	tx, err := c.Begin(d.t.Context())
	must(d.t, err)
	defer tx.Close()
	for name := range strings.FieldsSeq(clone.sh("git clone -q " + d.dir + " . 2>/dev/null; git ls-files")) {
		got, errGit := os.ReadFile(filepath.Join(clone.dir, name))
		want, err := tx.ReadFile(string(from.Join(name)))
		if must(d.t, errors.Join(errGit, err)); string(got) != string(want) {
			d.t.Errorf("%s: a clone has %.60q, and mews %.60q", from.Join(name), got, want)
		}
	}
}

const lastChanged = "git diff --name-only HEAD~ HEAD"

func TestASnapshotCommitsNoFileThatGitHasOnlyConverted(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importConverted(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	for i, before := range []func(){func() {}, d.snapshotNext, func() { pretendRecovery(d, 0) }} {
		before()
		put(t, c, "tree/new", fmt.Sprint(i))
		mustExport(t, c, "tree", d.dir, 1)
		d.expect(lastChanged+"; git status --short", "new")
	}
	pretendRecovery(d, 1)
	mustExport(t, c, "tree", d.dir, 0)
	d.clonesAs(c, "tree")
}

func TestAChangeToAConvertedFileOrItsAttributesIsExported(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	type change = func(tx *client.Txn, top string) error
	write := func(name, text string) change {
		return func(tx *client.Txn, top string) error { return tx.WriteFile(top+name, []byte(text), 0o644) }
	}
	for name, test := range map[string]struct {
		change  change
		changed string
	}{
		"edit":        {write("w.bat", "b\r\n"), "w.bat"},
		"line-ends":   {write("plain", "a\r\n"), "plain"},
		"id":          {write("v.c", "$Id$\nmore\n"), "v.c"},
		"removal":     {func(tx *client.Txn, top string) error { return tx.Remove(top + "w.bat") }, "w.bat"},
		"other-rule":  {write(".gitattributes", ".gitattributes eol=crlf\r\n*.bat text eol=crlf\r\n/*.c ident\r\n*.png binary\r\n"), ".gitattributes"},
		"rules":       {write(".gitattributes", "*.bat text eol=crlf\nx.bat binary\n"), ".gitattributes v.c x.bat"},
		"inner-rules": {func(tx *client.Txn, top string) error { return tx.Remove(top + "d/.gitattributes") }, "d/.gitattributes d/v.c d/w.bat"},
	} {
		for _, how := range []string{"first", "commit", "snapshot", "recovery"} {
			t.Run(name+"/"+how, func(t *testing.T) {
				from := workspace.Path(name + "-" + how)
				d := importConverted(t, c, from)
				if how != "first" {
					mustExport(t, c, from, d.dir, 0)
				}
				commit(t, c, "", func(tx *client.Txn) error { return test.change(tx, string(from)+"/") })
				switch how {
				case "snapshot":
					d.snapshotNext()
				case "recovery":
					pretendRecovery(d, 0)
				}
				mustExport(t, c, from, d.dir, 1)
				d.expect(lastChanged+" | xargs", test.changed)
				if name != "id" { // which git fills in
					d.clonesAs(c, from)
				}
				rewriteNote(d, 0, 2)
				mustExport(t, c, from, d.dir, 0)
				rewriteNote(d, 1, 0)
				mustExport(t, c, from, d.dir, 0)
			})
		}
	}
}

// Git is the judge: an export may leave out a change from LF to CRLF only where a clone makes it anyway.
func TestASnapshotLeavesOutNoChangeThatACloneWouldLack(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	rules := []string{"", "text", "text=auto", "eol=crlf", "eol=lf", "-text eol=crlf", "eol=crlf binary", "binary text eol=crlf", "-crlf eol=crlf", "text -crlf eol=crlf",
		"text=auto eol=crlf", "crlf=auto eol=crlf", "text=input eol=crlf", "text=odd eol=crlf", "eol=crlf !eol", "dos", "dos -dos", "eol=crlf -ident",
		"text eol=crlf # for cmd.exe", "*.cmd eol=crlf", "text, eol=crlf", "--text eol=crlf", "-text=x eol=crlf"}
	contents := []string{"a\nb\n", "a\x00\n", "\x01\n", "a\rb\n", "\xff\n"}
	d, attributes := newDisk(t), "[attr]dos eol=crlf\n"
	for i, rule := range rules {
		attributes += fmt.Sprintf("%d-* %s\n", i, rule)
		for j, text := range contents {
			d.write(fmt.Sprint(i, "-", j), []byte(text))
		}
	}
	d.write(".gitattributes", []byte(attributes))
	d.sh("git init -q -b main; git add -A; git commit -qm first")
	importFiles(t, c, d, "tree")
	commit(t, c, "", func(tx *client.Txn) (err error) {
		for i := range rules {
			for j, text := range contents {
				err = errors.Join(err, tx.WriteFile(fmt.Sprint("tree/", i, "-", j), []byte(strings.ReplaceAll(text, "\n", "\r\n")), 0o644))
			}
		}
		return err
	})
	mustExport(t, c, "tree", d.dir, 1)
	d.clonesAs(c, "tree")
}

func TestAPersonsEditOfAConvertedFileMergesWithAnExport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importConverted(t, c, "tree")
	d.sh(`printf 'theirs\r\n' >> w.bat; git commit -qam theirs`)
	put(t, c, "tree/plain", "ours")
	mustRefuse(t, c, "tree", d.dir, "", `in 1 files, such as ["w.bat"]`)
	_, err := export(t, c, "tree", d.dir, "agents")
	must(t, err)
	d.expect("git merge -q --no-edit agents; git status --short; git show HEAD:w.bat HEAD:plain", "a\ntheirs\nours")

	importFiles(t, c, d, "tree")
	put(t, c, "tree/plain", "again")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect(lastChanged, "plain")
}

func TestALossInAConvertedFileIsNoticed(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importConverted(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	d.sh(`printf 'lost\r\n' >> w.bat; git commit -qam lost`)
	pretendRecovery(d, 0)
	mustRefuse(t, c, "tree", d.dir, "", `declared lost, in 1 files, such as ["w.bat"]`)
}

// The clone has neither the old blob of the edited file, nor the attributes outside its sparse checkout.
func TestAnExportOfConvertedFilesNeedsNoBlobThatAPartialCloneLacks(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	remote := newRepo(t, `git config uploadpack.allowFilter true; echo '*.bat eol=crlf' > .gitattributes; echo old > w.bat
		mkdir out; echo '*.c ident' > out/.gitattributes; echo 1 > out/v.c`)
	remote.sh("git branch agents; echo new > w.bat; git commit -qam second")
	d := newDisk(t)
	d.sh("git clone -q --filter=blob:none --sparse file://" + remote.dir + " .; git branch agents origin/agents")
	importFiles(t, c, d, "tree")
	mustOverwriteBranch(t, c, "tree", d.dir, "agents")
	mustExport(t, c, "tree", d.dir, 0)
	put(t, c, "tree/.gitattributes", "")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git diff-tree -r --name-only HEAD~ HEAD", ".gitattributes\nw.bat")
}

// All that the export sees is as in the next test, but here the change is an agent's, and other clones would lack it.
func TestASnapshotKeepsAChangeThatGitsSettingsWouldUndo(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `git config core.autocrlf true; echo a > w.bat`)
	importFiles(t, c, d, "tree")
	put(t, c, "tree/w.bat", "a\r\n")
	mustExport(t, c, "tree", d.dir, 1)
	d.clonesAs(c, "tree")
}

func TestASnapshotCommitsNoFileThatGitsSettingsHaveConverted(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `git config core.autocrlf true; echo a > w.bat`)
	d.sh("rm w.bat; git checkout -q .")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/new", "1")
	mustExport(t, c, "tree", d.dir, 1)
	var breach error
	if changed := d.sh(lastChanged + " | xargs"); changed != "new" {
		breach = errors.New("the export committed " + changed)
	}
	knownbug.Expect(t, "an-export-commits-files-that-git-had-only-converted", breach, "committed new w.bat")
}

func TestAnExportGoesOnOnceIdentIsTakenOffAnExpandedFile(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `echo '* ident' > .gitattributes; echo '$Id$' > f`)
	d.sh("rm f; git checkout -q .")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/f", d.sh("cat f")+"\nmore\n")
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/.gitattributes", "")
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/f", "again")
	_, err := export(t, c, "tree", d.dir, "")
	knownbug.Expect(t, "an-export-stops-once-ident-is-taken-off-a-file", err, "local changes")
	d.sh("rm f; git checkout -q f")
	mustExport(t, c, "tree", d.dir, 1)
}

func TestASnapshotChangesNoModeThatGitWasToldToIgnore(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a; chmod +x a; ln -s a link")
	d.sh("git config core.fileMode false; git config core.symlinks false; rm link; git checkout -q .; chmod -x a")
	d.expect("git status --short", "")
	importFiles(t, c, d, "tree")
	mustExportTo(t, c, "tree", d, "next")
	var breach error
	if changed := d.sh("git diff --name-only main next | xargs"); changed != "" {
		breach = errors.New("the export committed " + changed)
	}
	knownbug.Expect(t, "an-export-changes-modes-that-git-was-told-to-ignore", breach, "committed a link")

	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "stored", transfer.Options{})
	must(t, err)
	mustExport(t, c, "stored", d.dir, 0)
}
