# A link of the tree is trusted once git or `cp -a` makes it again

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheTreeDoesNotLeadOutOfTheMount` in `cmd/mews`
- **Format or protocol:** git makes one more kind of call to its own mount. Nothing is stored, and a cluster does not see it.

**How it showed.** A committed link to a file of the host was refused, but followed after `rm` and `git checkout`. A relative link that stayed inside
where it was committed led out from where `cp -a` had copied it.

**Cause.** Every link made through the mount was trusted, whoever had chosen its text.

**Fix.** The run's git tells the mount of each link before it makes it, and that is trusted only if the task had made the same link at the same path.
Any other new link is not trusted if its text is one that the mount has read out of an untrusted link. So that a committed `x -> python3` cannot break
virtual environments, a link to a sibling that the same process has made is exempt. `patch` takes its texts from a diff, which git may have printed
from the tree, so its links are treated like git's. The first fix missed that.

**Cost.** A program's own link out of the tree is refused if it happens to have the text of a committed link that was read. A copy of a committed link
cannot be given a second name. A link that `patch` makes does not lead out, whoever wrote the diff.
