# `mews mv`, `mews rm` and `mews append` destroy ignored files without a word

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestTheCommandsOfARunKnowOfItsIgnoredFiles`, `TestMewsMvPublishesNoIgnoredFile` and `TestAChangeFromOutsideTheMountDestroysNoIgnoredFile` in `cmd/mews`; `TestIgnoredFilesFollowAMoveFromOutsideTheMount` and `TestMCPDestroysNoIgnoredFileOfAPlainMount` are expected to fail
- **Format or protocol:** a run's mount answers one more request. With an older mount, the commands do as they did
- **Known issue:** In a mount, ignored files do not move with `mews mv`, or with a move that a retry brings or sets aside. Under `mews mount`, as opposed to `mews run`, `mews rm` also takes a directory that holds only those for empty, and `mews append` begins such a file again. There, `mews swap` and the tools of `mews mcp` can also replace one, and `write_file` and `move_file` do so with no warning or copy. Those two can replace an ignored directory in a run too. Use `mv`, `rm` and `>>` instead. mews warns, and keeps copies while `--layer-space` has room, unless `--layer none` is given.

**How it showed.** After `mews mv app web` in a run, `app/.env` was in neither place, and a file that no rule matched at its new name did not land. `mews append` replaced an ignored log with its new lines.

**Cause.** Those commands stage a change in the transaction, which has no local files. The mount learns of it afterwards, and dropped whatever it had at that path.

**Fix.** In a run, `rm` and `append` first ask the mount whether it has local files there. If so, `append` goes through the mount as any program would, from a sandbox too, and `rm` without `-r` refuses.

For the rest, the mount copies the local files before they go, as it does those that a verification replaces, and warns. It leaves out packages, and a file that `mews put` or `mews mv` was told to replace.
At first this [filled the disk](failed-verifications-fill-the-disk.md).

**A failed try.** `mews mv` went through the mount too, and that was undone, since a tester of the fix found two things that are worse than a warning and a copy.
It committed, without a word, an `app/.env` whose rule did not reach the new path, and after a second move even one that a rule matched.
And if the task then failed, the next one's `app` had lost its ignored files, with no copy.

To have the mount move them afterwards was considered, and not written. It is told of the net change against the snapshot, so after two moves, or another's, it does not know which directory went where.
Its own move, once a retry has set that aside, it could know. But it would have to carry nodes that the kernel holds to a directory that it has yet to look up, outside any rename, which seemed likelier to do harm than the copies do.
A command outside a run has the transaction's ID, but not the place of its mount.

**Cost.** One more request to the mount for each of those commands.
`mews rm` refuses a directory that has only a `__pycache__`, as `rmdir` does. `mews rm -r` copies the ignored files of the directory that it removes, and the mount waits for that. None of this was measured.
