# Dropping one path throws away an edit to another

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestScripts/drop` in `client`
- **Format or protocol:** unchanged

**How it showed.** A task renamed `d` and edited `b` in it, and others changed both `d/a` and `d/b`. After the retry, `drop d/a` gave up the rename, as it
should, and the edit of `b` as well. The commit then landed without it. The random trials in `internal/verify/given` met this once in some 900, and
their oracle was at first loosened to allow it.

**Cause.** All that was set aside with a rename was filed under the rename's first conflict. So what a drop threw away depended on the order of the names.

**Fix.** An edit that cannot return to the old name is filed under the conflict that keeps it from returning. The oracle has its rule back.
At first that held only for a single rename, and the edit was still lost if the task had also renamed something inside the directory.

**Cost.** None.
