# `--verify` passes on stale products, and a broken tree lands

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestVerifyNeverPassesOnAStaleProduct`, `TestVerifyPassesOnASoundTree` and `TestWhatPassedVerifyPassesOnACleanExport` in `cmd/mews`; `TestAProductThatHasNoSourceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** a layer's index has more fields. An older one is still read, but its products have no known sources until they are built again.
- **Known issue:** `--verify` can still pass on an ignored file that nothing would build any more, if mews saw no source of the same stem for it or that source is still there, as when its rule is taken out of the Makefile. Start the command with `make clean` or the like to rule that out.

**How it showed.** `make && ./app` passed, the work landed, and the same command failed on a clean mount. It took a source that was removed, or
replaced by `cp -p`, a link that was pointed elsewhere, a product outside the mount, a new flag in the Makefile, or a Python module that changed twice
in a second.

**Cause.** The mount tried to give a new time to just those files whose change a build had to notice, and each case was a change that it had not
thought of. And no time makes `f.o` stale once there is no `f.c`.

**Fix.** While the command runs, the whole tree looks newer than every product, in its old order, and from a new second if a product was written in
this one. So the build also reads, and the commit relies on, all its sources. A local file notes the files of the tree that it was compiled from, and
is hidden if one has gone. To verify without any inherited file was rejected: every task that needs its `node_modules` or `.env` would fail as soon as
it removed a file.

**Cost.** A tool that goes by times builds in full at each verification. With one of 201 C files edited, a run with `--verify make` took 6.3 s where
it took 0.34 s; with `go build`, 0.36 s against 0.35 s (medians of five, load near 30 on 32 cores). A verification waits 30 ms, or up to a second
straight after a build.
