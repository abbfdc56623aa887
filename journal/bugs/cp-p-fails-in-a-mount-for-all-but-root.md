# `cp -p` fails in a mount for every user but root

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnOrdinaryUserWorksInAMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `cp -p`, `cp -a` and `install -p` exited with 1, "Operation not permitted", and `sed -i` complained. Every test ran as root, whom
the kernel does not check. The same tests found that `mews mount` on a link to a directory failed for such a user.

**Cause.** The answer to a change of attributes had no owner in it, so the kernel took the file for root's until the next `stat`. And `fusermount3`
refuses a mount point that is a link.

**Fix.** Every answer carries the owner, and the mount point is resolved first. Some of the tests of `mews run` now also run as `nobody`.

**Cost.** None.
