# With autotools, each task configures again, and one that fails deletes the Makefile

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestConfigureDoesNotCauseItsOwnNextRun` in `cmd/mews`; its second case is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** With autotools building in the tree, `make` configures again after a task that did not land. If that task does not land either, the ignored `configure` and `Makefile` are dropped as stamps. Run `autoreconf -i && ./configure` again.

**How it showed.** Every task's `make` ran automake, autoconf and configure, though nothing had changed. After one that failed, the next found no makefile.

**Cause.** Configure lists its directory while its temporary files are there. To the next task that directory had lost a name, so all under it looked new.
And since those files are changes to the tree, all that the same `make` wrote may be a stamp.

**Fix.** Beside a `configure.ac`, the names of those files are left out of the listing that is kept. Then twenty checks in each task became none.

To leave out every name that a task made and removed would let a product outlast a source that was made, built and removed. So another program that lists its own temporary file still costs one full build.
With the fix, the finder's case loses its Makefile at the second failed task, not the first. Closing that means deciding that a command which made and removed a file left no stamp, and that was not tried.

**Cost.** If a real source beside a `configure.ac` is called `conftest.c` or the like, its removal does not make the others look new. `--verify` does not go by that.
