# `--verify` hides a product because of a name that its build never used

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestVerifyShowsAProductWhoseSourcesAreUnchanged` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** `--verify` hides a build directory once any name that was looked up before the build has gone, such as a log or a file that `ls -l` showed, and may then refuse sound work. Have the command configure the build too, or give `--verify-with build`.

**How it showed.** `cmake -B build > out; rm out` was refused by `--verify 'make -C build'`. So was the renaming of a document, after a task that ran `ls -lR; cmake -B build`.

**Cause.** The kernel answers a repeated lookup by itself, so a product rests on every name that any program had looked up.

**Fix.** None was tried. To leave such names out would let stale products pass.

**Cost.** The task is refused, and its work is kept.
