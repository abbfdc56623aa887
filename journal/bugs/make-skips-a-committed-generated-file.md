# `make` skips a committed generated file whose source the task has edited

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** One task regenerated `gen/all.c` and landed. A later one edited another of its sources and ran `make`, which did nothing, so the edit landed without it, also
with `--verify make`. The same happened if the file's directory had lost a name, if the task had renamed it, or if make's target was a directory.

**Cause.** A file that was new to the layer was given its time when a program first looked at it, which could be after the task's edit.

**Fix.** All such files date from the millisecond in which the mount began, in the order of their commits. So do those that a following snapshot moves past: the task has not read them, so they might have been there all along.
What a retry or a command changes has the time of that change.

**Cost.** The wait for a new second, which Python needs, now comes before the mount: up to a second, if the last mount at that place showed a `.py` file with a time in this second.
It is no longer made for other files, so a tool that goes by whole seconds can miss a change between two tasks in one second, as it can on a disk.
A directory that is swapped for another after a build, in one task, does not look newer than that build, which is also as on a disk.
