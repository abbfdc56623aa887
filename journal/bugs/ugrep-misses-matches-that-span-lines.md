# Claude Code's `grep` misses matches that span lines

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWhatUgrepMatchesAcrossLinesIsRefused` in `internal/access/search`
- **Format or protocol:** unchanged

**How it showed.** `grep -rP '(?s)foo.*bar'` found a match on a disk, and none in a mount.

**Cause.** In ugrep the flag `s`, a coded character and a range that holds the line break all match across lines, and the servers try one line at a
time.

**Fix.** Those patterns are not translated, so the tool is shown every file.

**Cost.** Such a search reads, and relies on, all that it goes through.
