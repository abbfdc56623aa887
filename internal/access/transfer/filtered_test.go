package transfer_test

import (
	"errors"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// newEncrypted has "secret" on disk in three files, and "frperg" in git.
func newEncrypted(t *testing.T) disk {
	return newRepo(t, `git config filter.rot.clean 'tr a-z n-za-m'; git config filter.rot.smudge 'tr a-z n-za-m'; mkdir d
		printf '%s\n' '[attr]crypt filter=rot' '*.key filter=rot -text' 'public.key !filter' > .gitattributes; echo '"a b" crypt' > d/.gitattributes
		echo secret | tee a.key d/b.key 'd/a b' > public.key; : > empty.key`)
}

func TestAnExportCommitsNothingPastAFilter(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newEncrypted(t)
	importFiles(t, c, d, "tree")
	if sum := mustExport(t, c, "tree", d.dir, 0); sum.LeftOut != 3 {
		t.Errorf("the export said %+v", sum)
	}
	for _, snapshot := range []bool{false, true} {
		for _, name := range []string{"a.key", "empty.key", "d/new.key"} {
			put(t, c, "tree/"+name, "another secret")
		}
		if put(t, c, "tree/public.key", map[bool]string{false: "one", true: "two"}[snapshot]); snapshot {
			d.snapshotNext()
		}
		mustExport(t, c, "tree", d.dir, 1)
		d.expect("git diff --name-only main~ main; git status --short", "public.key")
	}
	d.sh("git commit -q --allow-empty -m theirs; mkdir -p .git/info; echo 'a.key -filter' > .git/info/attributes; git show main:a.key > a.key; git add a.key")
	mustOverwrite(t, c, "tree", d.dir)
	d.expect("git diff --name-only main~ main", "a.key")
	d.expect("git show main:a.key", "another secret")
}

func TestAFilteredFileThatCameAsGitStoresItIsExported(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newEncrypted(t)
	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "tree", transfer.Options{})
	must(t, err)
	if sum := mustExport(t, c, "tree", d.dir, 0); sum.LeftOut != 0 {
		t.Errorf("the export said %+v", sum)
	}
	commit(t, c, "", func(tx *client.Txn) error { return tx.Rename("tree/a.key", "tree/moved.key") })
	put(t, c, "tree/large.key", "version https://git-lfs.github.com/spec/v1\n")
	mustExport(t, c, "tree", d.dir, 2)
	d.expect("cat moved.key; git ls-files large.key", "secret\nlarge.key")

	importFiles(t, c, d, "tree") // now as the filter leaves them
	mustExport(t, c, "tree", d.dir, 0)
}

func TestARuleThatIsNotOnTheBranchYetKeepsASecretOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, from := range []workspace.Path{"commits", "snapshot"} {
		d := newEncrypted(t)
		importFiles(t, c, d, from)
		mustExport(t, c, from, d.dir, 0)
		commit(t, c, "", func(tx *client.Txn) error { return tx.Rename(string(from)+"/d", string(from)+"/e") })
		put(t, c, string(from)+"/new/.gitattributes", ".env filter=rot")
		if put(t, c, string(from)+"/new/.env", "secret"); from == "snapshot" {
			d.snapshotNext()
		}
		_, err := export(t, c, from, d.dir, "")
		must(t, err)
		d.expect("git grep -l secret main", "main:public.key")
	}
}

func TestAFilterFromGitsSettingsCountsAndARemovalIsNamed(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `git config filter.rot.clean 'tr a-z n-za-m'; git config filter.rot.smudge 'tr a-z n-za-m'
		echo '*.key filter=rot' > .git/rules; git config core.attributesFile .git/rules; echo secret > a.key; echo 1 > b`)
	importFiles(t, c, d, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/a.key") })
	if sum := mustExport(t, c, "tree", d.dir, 0); sum.LeftOut != 1 {
		t.Errorf("the export said %+v", sum)
	}
	mustOverwrite(t, c, "tree", d.dir)
	d.expect("git ls-files", "b")
}

// An export cannot tell an edit in the form that git stores from plain text, unless the content says so.
func TestAnEditToAFilteredFileThatCameAsGitStoresItReachesTheBranch(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newEncrypted(t)
	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "tree", transfer.Options{})
	must(t, err)
	mustExport(t, c, "tree", d.dir, 0)
	const pointer = "version https://git-lfs.github.com/spec/v1"
	put(t, c, "tree/d/b.key", pointer)
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git show main:d/b.key", pointer)

	put(t, c, "tree/a.key", "arj")
	if sum := mustExport(t, c, "tree", d.dir, 0); sum.LeftOut != 1 {
		t.Errorf("the export said %+v", sum)
	}
	d.sh("mkdir -p .git/info; echo 'a.key -filter' > .git/info/attributes; git show main:a.key > a.key; git add a.key")
	mustOverwrite(t, c, "tree", d.dir)
	d.expect("rm a.key .git/info/attributes; git checkout -q a.key; cat a.key", "new")
}

func TestEveryFilterThatGitSeesInTheWorkTreeCounts(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, rule := range map[workspace.Path]string{
		"ignored": `echo .gitattributes >> .git/info/exclude; echo '*.key filter=rot' > .gitattributes`,
		"case":    `git config core.ignoreCase true; echo '*.KEY filter=rot' > .gitattributes`,
		"macro":   `echo '[attr]crypt filter=rot' > .git/info/attributes; echo '*.key crypt' > .gitattributes`,
		"user":    `echo '[attr]crypt filter=rot' > .gitattributes; echo '*.key crypt' > .git/rules; git config core.attributesFile .git/rules`,
	} {
		d := newRepo(t, `git config filter.rot.clean 'tr a-z n-za-m'; git config filter.rot.smudge 'tr a-z n-za-m'
			mkdir -p .git/info; echo secret > a.key; `+rule)
		importFiles(t, c, d, from)
		put(t, c, string(from)+"/plain", "new")
		if sum := mustExport(t, c, from, d.dir, 1); sum.LeftOut != 1 {
			t.Errorf("%s: the export said %+v", from, sum)
		}
		d.expect("git show main:a.key main:plain", "frperg\nnew")
	}
}

func TestARuleThatComesWithTheExportCountsAsInGit(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, rule := range map[workspace.Path]struct{ setUp, comes string }{
		"case":         {`git config core.ignoreCase true`, "*.KEY filter=rot"},
		"late-macro":   {`:`, "*.key crypt\n[attr]crypt filter=rot"},
		"local-macro":  {`echo '[attr]crypt filter=rot' > .git/info/attributes`, "*.key crypt"},
		"user-rule":    {`echo '*.key crypt' > .git/rules; git config core.attributesFile .git/rules`, "[attr]crypt filter=rot"},
		"macro-unset":  {`:`, "[attr]plain -filter\n*.key filter=rot\n*.key plain\na.key -plain"},
		"no-exception": {`echo '*.key filter=rot' > .git/rules; git config core.attributesFile .git/rules; echo 'a.key -filter' > .gitattributes`, ""},
	} {
		for _, snapshot := range []bool{false, true} {
			from += "+"
			d := newRepo(t, `git config filter.rot.clean 'tr a-z n-za-m'; git config filter.rot.smudge 'tr a-z n-za-m'; mkdir -p .git/info; echo 1 > plain; `+rule.setUp)
			importFiles(t, c, d, from)
			mustExport(t, c, from, d.dir, 0)
			commit(t, c, "", func(tx *client.Txn) error {
				err := errors.Join(tx.WriteFile(string(from)+"/a.key", []byte("secret\n"), 0o644), tx.WriteFile(string(from)+"/plain", []byte("2\n"), 0o644))
				if rule.comes == "" {
					return errors.Join(err, tx.Remove(string(from)+"/.gitattributes"))
				}
				return errors.Join(err, tx.WriteFile(string(from)+"/.gitattributes", []byte(rule.comes), 0o644))
			})
			if snapshot {
				d.snapshotNext()
			}
			if sum := mustExport(t, c, from, d.dir, 1); sum.LeftOut != 1 {
				t.Errorf("%s: the export said %+v", from, sum)
			}
			d.expect("git check-attr filter a.key; git ls-files a.key; git show main:plain", "a.key: filter: rot\n2")
		}
	}
}

func TestAnExportDoesNotEncodeAFileTwice(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `printf '%s\n' '*.rc working-tree-encoding=UTF-16LE' '*.txt working-tree-encoding=ISO-8859-1' > .gitattributes
		printf 'h\0i\0' > a.rc; printf 'caf\351' > a.txt; printf 'caf\351' > plain; seq 500000 | iconv -t UTF-16LE > large.rc`)
	importFiles(t, c, d, "tree")
	if sum := mustExport(t, c, "tree", d.dir, 0); sum.LeftOut != 3 {
		t.Errorf("the export said %+v", sum)
	}
	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "tree", transfer.Options{}) // as git stores them
	must(t, err)
	put(t, c, "tree/a.rc", "ho")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git show main:a.rc; iconv -f UTF-16LE a.rc; git status --short", "hoho")
}

func TestAnEncodingOfUTF8KeepsNoFileOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `echo '* text=auto working-tree-encoding=UTF-8' > .gitattributes`)
	importFiles(t, c, d, "tree")
	put(t, c, "tree/picture", "\x00\xff")
	if sum := mustExport(t, c, "tree", d.dir, 1); sum.LeftOut != 0 {
		t.Errorf("the export said %+v", sum)
	}
}

func TestALargeEncodedFileThatCameAsGitStoresItMayBeRenamed(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `echo '*.rc working-tree-encoding=UTF-16LE' > .gitattributes; seq 50000 | iconv -t UTF-16LE > a.rc`)
	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "tree", transfer.Options{})
	must(t, err)
	mustExport(t, c, "tree", d.dir, 0)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Rename("tree/a.rc", "tree/b.rc") })
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git ls-files '*.rc'", "b.rc")
}
