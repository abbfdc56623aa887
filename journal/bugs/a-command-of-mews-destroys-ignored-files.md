# `mews mv`, `mews rm` and `mews append` destroy ignored files without a word

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestAChangeFromOutsideTheMountDestroysNoIgnoredFile` in `cmd/mews`; `TestIgnoredFilesFollowAMoveFromOutsideTheMount` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** In a mount, ignored files do not move with `mews mv`, or with another's move that a retry brings. `mews rm` takes a directory that holds only those for empty, and `mews append` begins such a file again. mews warns, and keeps copies while `--layer-space` has room, unless `--layer none` is given. Use `mv`, `rm` and `>>` there.

**How it showed.** After `mews mv app web` in a run, `app/.env` was in neither place, and a file that no rule matched at its new name did not land. `mews append` replaced an ignored log with its new lines.

**Cause.** Those commands stage a change in the transaction, which has no local files. The mount learns of it afterwards, and dropped whatever it had at that path.

**Fix.** It first copies the local files there, as it does those that a verification replaces, and warns. It leaves out packages, and a file that `mews put` or `mews mv` was told to replace.

At first this [filled the disk](failed-verifications-fill-the-disk.md).

To move them was considered, and not written. The mount is told of the net change against the snapshot, so after two moves, or another's, it does not know which directory went where.
To refuse the command would take a new request to the mount, and would refuse every directory that has a `__pycache__`.

**Cost.** `mews rm -r` also copies the ignored files of the directory that it removes, and the mount waits for that. Not measured.
