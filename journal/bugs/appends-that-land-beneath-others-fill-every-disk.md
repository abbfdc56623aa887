# Appends that land beneath others fill every disk, again after each restart

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestAppendsThatLandBeneathLargeOnesWriteLittle` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** With one node down, a narrow token appended a byte to 400 files in a commit that was slow to validate, and meanwhile a megabyte to each of them in others.
When the first commit landed, both disks filled. They did so again at each start, after the token was revoked.

**Cause.** The latest version of a file has its size, so that appends past 16 GiB can be refused. When a patch lands beneath it, that version is stored again with the new size,
and with its own patches. One command did that for every file of a commit, in one batch that nobody paid for.

**Fix.** A command stores again no more than it lands itself, plus 256 KiB. Past that the size is left as it is. A log that already has such a command needs nothing done.

**Cost.** The size can now fall short, so [a file can pass its limit](appends-can-take-a-file-just-past-its-limit.md). Reads never use it.
During a rolling upgrade, old and new replicas can therefore disagree on an append to a file that is within that shortfall of 16 GiB.
