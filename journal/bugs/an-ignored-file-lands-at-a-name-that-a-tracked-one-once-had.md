# An ignored file lands at a name that a tracked one once had

- **Class:** security
- **Status:** open
- **Found by:** a tester of a fix
- **Test:** `TestAnIgnoredFileStaysLocalAtANameThatATrackedOneOnceHad` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task moves a file of the tree to some name and git has it there, no ignore rule holds for that name for the rest of the run, even once the file is removed. A new file there lands, with no warning. Give a secret another name.

**How it showed.** After `mv a m.key; git add -A; git rm -f m.key`, a task ignored that name and wrote a secret there. It landed, with no warning.

**Cause.** The new name of a file of the tree is exempt from the ignore rules for the rest of the run, so that the file lands even if its move is unstaged, or is stashed and brought back. Nothing ends that when the file is removed.
No fix was tried.
