# A path that stays in the tree is refused, if a directory on it has the name of a link on it

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestTheTreeDoesNotLeadOutOfTheMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With `lib -> real` committed, `#include "../../../../lib/x.h"` in `a/b/c/lib/m.c` failed with `EACCES`. So did a `readlink` whose buffer still held a path that climbs.

**Cause.** [The fix for paths that climb out](a-programs-dot-dot-after-a-link-climbs-out.md) took every name like the link's for the link, and every argument of the system call for a path.

**Fix.** The mount walks the plain directories that the path starts with. If it comes to the link, it judges only what follows that. In the common system calls, which take one path, it reads only that one.
It first took the first readable address for that. A tester found that a small JVM has its heap at the number that stands for the working directory, and so climbed out. The table now says which argument it is.

**Cost.** A table of system calls for amd64 and arm64. Where the mount cannot tell, it still tries everything, and so may refuse too much: in other calls, and in a path that goes through another link first, or comes in from outside the mount.
