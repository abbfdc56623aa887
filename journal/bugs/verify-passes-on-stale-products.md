# `--verify` passes on stale products, and a broken tree lands

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestVerifyNeverPassesOnAStaleProduct`, `TestVerifyPassesOnASoundTree`, `TestVerifyHasTheStaleFilesThatItIsToldTo`, `TestAProductOfACommandThatReadsByItselfIsNotTakenForFresh`, `TestVerifyDoesNotCountOnPackagesOfAnotherLockFile` and `TestWhatPassedVerifyPassesOnACleanExport` in `cmd/mews`; `TestWhatLeavesNoTraceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** a layer's index has more fields. An older one is still read, but `--verify` goes without its files, other than packages and settings, until they are made again. Its packages are not checked until they are next installed.
- **Known issue:** `--verify` takes installed packages as they are, unless the lock file of npm, Yarn, pnpm, uv or Poetry has changed since the last command that opened both, and is not what that command found there beside the same manifest. So it does an ignored file that one command made outside the mount and another copied in. It also keeps a product when a directory that its build listed gains a kind of file that the build had not read there. Have the command build or install what it tests.

**How it showed.** `make && ./app` passed, the work landed, and the same command failed on a clean mount. It took a source that was removed, or
replaced by `cp -p`, a link that was pointed elsewhere, a product outside the mount, a new flag in the Makefile, a rule that was taken out of it, or a
Python module that changed twice in a second.

**Cause.** The mount tried to give a new time to just those files whose change a build had to notice, and each case was a change that it had not
thought of. And no time makes `f.o` stale once there is no `f.c`, or no rule.

**Fix.** While the command runs, the whole tree looks newer than every product, in its old order, and from a new second if Python could have compiled
something in this one. Each local file keeps the list of what its builder, one command of the task with all its children, had read of the tree, with
hashes. It is withheld unless all of that is the same, and if it is used, the commit relies on that list. Packages and settings are known by name.
The first try guessed sources by their stems, and missed rules. The second withheld a whole ignored directory for one stale file, and took a script's
temporary files for sources: `make` then found no makefile after `cmake -B build` or `./configure`, in 4 of 7 tasks. All 7 land now.

Packages are not withheld, since few verifications install them. But their directory keeps the hash of the lock file beside it, as the last command that opened both left it, and unless that changed the manifest, as it found it.
A verification that opens one of them relies on that file, and does not count if it differs. That was tried with npm, Yarn 1, pnpm and uv; Poetry's lock file goes by the same rule, untried.

What is left cannot be told. In `cp f /tmp/x; cp /tmp/x x.o` and in `cp f /tmp/x; cp ~/key x.o`, the mount sees one program read `f` and another
write `x.o`. Once `f` is edited, the first is stale and the second is needed. To withhold both is to withhold whatever a task sets up after it has
read a file that it goes on to edit, which is nearly every task. Nor does anything show whether `npm install` would still give the same `node_modules`.
A lock file catches a part of that. A manifest such as `package.json` or `requirements.txt` is left out: it is edited by hand for much else, as after `pip install`, and each such task would be refused.
And a command that reads the lock file without installing, and writes a cache among the packages or reads Yarn's record of them, looks like an install that had nothing to do. An `npm update` that is taken back looks like a lock file that was only reworded.

Under `mews mount`, a command such as `mews cat` reads the transaction by itself, and so it does in a run if it is given `--txn`. But it first asks the mount to stage what has been written, so the mount
knows that something was read. What that builder writes from then on is withheld from every verification, even if its source is unchanged.

And a listing does not say what it is for. `cat d/*.c` and `cat d/*.c d/*.h` make the same requests while there is no `.h`. To count every new name is to
withhold what `./configure` or any Python script has made as soon as the task adds its notes beside them.

**Cost.** A tool that goes by times builds in full at each verification: with one of 201 C files edited, `--verify make` took 6.3 s where it took
0.34 s, and `go build` 0.36 s against 0.35 s (medians of five, load near 30 on 32 cores). Noting sources adds nothing that showed (9.4 s against 9.3 s for
that build, at a load near 150), and checking 3,000 of them took 0.4 s. Dependencies that were built by the same command as a stale product, and
after its source was read, are built again, unless `--verify-with` names their directory. A command that runs a product without building it now fails
after an edit, even if an incremental build has followed, and so does `make -C build` after an edit to `CMakeLists.txt`.
Once a lock file has changed, if only by `npm version`, a verification that uses the packages is refused until something has installed them in that layer.
