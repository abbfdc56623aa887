# `--verify` keeps a product whose source was only looked at

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyNeverPassesOnAStaleProduct` and `TestVerifyPassesOnASoundTree` in `cmd/mews`; `TestWhatLeavesNoTraceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** a layer's index has more fields. An older one is still read, and lacks these sources until its products are made again.
- **Known issue:** `--verify` keeps a product that went by the exact size or the time of a file which its build never opened. Have the command build what it tests.

**How it showed.** A rule had `test -e d/FLAG`, `test -s` or `test -d`, or ran `./gen`. A task removed or emptied the file, or did `chmod -x gen`, and passed
`--verify make`, which failed on a clean mount. So did a Python task that built, and then added a header earlier on the include path.

**Cause.** A lookup was [a source](verify-keeps-a-product-whose-sources-were-searched-for.md) only if it failed. And a miss was forgotten if the same command went on to make the name, though all of such a task is one command.

**Fix.** A product rests on all that the kernel had been told of the tree's names, whoever asked: their kinds, and whether a file is executable or empty. A miss
is forgotten only if the same process of a script makes the name. Sizes and times are left out, since any edit of a file that `ls -l` had shown would withhold every product.

Sizes were then tried. After `cmake -B build` and an edit to a source, `--verify 'make -C build'` was refused, since CMake looks at each source without opening it. So was `make` after a `configure` that
tests for one. The kernel asks a mount the same for `test -e` as for `stat -c %s`, and gets the size and the time either way, so nothing tells the two apart. That was undone.

**Cost.** To remove or rename a file withholds the products that were written after any program had looked at it in that mount, so a build directory may have to be
configured again. Each such name is looked up before a verification, and if the product is used, the commit relies on it, so more verifications are run again. Not measured.
