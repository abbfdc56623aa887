# `mews grep -o` misses what is late in a long line

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** In a line of over 4 KiB, as in minified code, `mews grep -o` printed nothing for a match past that point, and only the start of one that lay across it. It exited with 0.

**Cause.** The servers send the first 4 KiB of a matching line, and the command picked the matching parts out of those.

**Fix.** If a line may have been cut, it reads the file, and takes the parts from the whole lines. The transaction then relies on that file.

**Cost.** One more read of such a file, and a conflict with any change to it. Not measured.
