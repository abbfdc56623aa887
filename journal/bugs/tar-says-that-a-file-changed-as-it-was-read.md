# `tar` fails, saying that a file changed as it was read

- **Class:** other promise
- **Status:** fixed
- **Found by:** a test that failed now and then
- **Test:** `TestScripts/a-read-does-not-change-the-time-of-an-append-that-has-landed` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** `TestAMountIsRepairedInPlace` failed in about one run in thirty: `tar` exited with 1 in a mount, and with 0 on a disk. It takes a shell's `>>` in a directory that the task has renamed,
another look at the file while that is open, which there a background scan gave by chance, and then a commit after which the mount goes on.

**Cause.** The mount does not know the hash of such a file until it is next opened. Learning it also gave the file the time of its checkout, between a program's `stat` and its read.

**Fix.** That look keeps the time that has been shown. We first suspected the new times of `--verify` and of directories, but a trace showed neither, and the bug is older than both.

**Cost.** None.
