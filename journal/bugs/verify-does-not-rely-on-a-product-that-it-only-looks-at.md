# `--verify` does not rely on the sources of a product that it only looks at

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyNeverPassesOnAStaleProduct` and `TestAScriptThatIsTheTaskMakesProductsThatGoStale` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The command was `test -e ok.o || sh lint.sh`, and another agent spoiled the source before the commit, which landed. And an `ok.o` that
`mews run -- sh lint.sh` had made was never withheld.

**Cause.** Only an open counted as the use of a product. A script that mews had started was taken for the task's shell, whose commands know nothing of each other's reads.

**Fix.** A product is used once its attributes are asked for, or its directory is listed. The kernel forgets those attributes when a verification begins. A script that is the task is one command.

**Cost.** A commit relies on more, so more verifications are run again. What such a script writes rests on all that it had read. If it changes the tree and does
not land, all its ignored files go, but for packages. Not measured.
