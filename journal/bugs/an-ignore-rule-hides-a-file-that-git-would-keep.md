# An ignore rule hides a file that git would keep

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestAPatternMatchesWhatItDoesInGit` in `internal/access/ignore`
- **Format or protocol:** unchanged

**How it showed.** With `?.c` in `.gitignore`, a new file `é.c` was taken for ignored, though git would add it. So was `caf\xe8` under the rule `caf\xe9`.
Such a file stayed local in a mount, and an import passed it over, each with exit 0. Some files that git ignores were committed, as under `[[:punct:]]` or `a/***/b`.
A comparison of 1,500 patterns with `git check-ignore` found 104 that differed.

**Cause.** Patterns were translated for a library that goes by characters, and takes all bytes that are not UTF-8 for the same one. Git goes by bytes.
The translation also knew only some of the named classes, and took them for such outside brackets too.

**Fix.** The rules have a matcher of their own, for git's dialect. It agrees with git 2.39 on 20,000 random patterns. Stars that follow plain text, as in `a**/b`,
are left out of the comparison: there it does what gitignore(5) says, and that git ignores more.

**Cost.** Not measured. A match takes at most the pattern's length times the path's.
