# `mews append` is lost or mangled when a program in the mount writes the same file

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCommandsBesideAProgramThatWritesTheSameFile` in `cmd/mews`
- **Format or protocol:** A mount's socket is now in `$MEWS_HOME/mounted`, and its requests have changed. End a running mount before replacing `mews`: a new command does not see an old mount.

**How it showed.** Beside `tee -a log`, most lines of `mews append` were missing or partly overwritten, and everything exited with 0. `swap` and `put` went the same way.

**Cause.** There were three. The wrapper that tells an append from a write at an offset was on `Write`, and go-fuse calls `Writev`. A program could write between the command's two calls to the mount, and its copy of the file then replaced the command's change. And a program that had just found a name free could create it over what the command had put there.

**Fix.** The wrapper is on `Writev`. The mount holds its writers off while another process stages, and takes the change in before it lets them go. A create of a name that has been staged meanwhile is answered with `ESTALE`, on which the kernel looks again.

**Cost.** Writers wait while a command stages. If the task has rewritten the file, that includes reading and uploading it. Not measured.
