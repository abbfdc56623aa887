# Moving the transaction under a live agent

## The problem

A conflict threw the conversation away. Four real agent CLIs were run unmodified against a scripted model: sixteen with
disjoint edits needed 136 starts, and `mews retry` inside a mount broke it with `EIO`.

## What was chosen, and what else was weighed

**The mount swaps its transaction.** The other way was to change the ID inside one journal, so that every handle follows by
itself. That is less code, but a `mews cat` that read before the retry could then call `Given` after it, and clear a conflict
with old bytes. With a new transaction, every old handle has ended, and so has every notice that was written for it. The old
IDs lead to the new one through the links that a retry already left behind.

**A changed path gets a new inode.** Telling the kernel to drop a file's pages and attributes is not enough: it throws away an
answer that overlapped a write, which [the differential test](differential.md) had taught us. An old descriptor then has a file with
no name, as on a disk. A disk would go on serving its bytes. We fail instead, because the program's output may yet reach the model.

**Only evidence clears a conflict.** The first sketch cleared it when the hook had printed the diff. That loses to a hook that is
killed after printing, to a harness that cuts the text, and to a turn with two calls: the notice is attached to the first
result, and the second call, a write, was decided before the model saw it. So an adapter calls `Heard` only once the
harness's own record shows the whole notice before a later answer. [Hooks](hooks.md) has what that is for each.

**Front ends call through the mount, by ioctl on a directory.** Codex's sandbox allows no socket, and with `-C` the mount's root is read-only.
A magic file would need a name that no tree has, and a right to write. An ioctl on `.` needs neither, and tells us the caller's
directory in the tree. A handler's write returns only when the caller asks for more, so `mews cat` still clears a conflict only after it has printed.

**Reads are credited to tool calls.** The kernel answers a second `stat` from its cache, so a file that the tests had read and that
`ls -l` then showed would look as if only the tests knew it, and `--verify` would have cleared it unseen. So the mount makes the
kernel forget its files' names at the end of each call. Directories stay cached: a conflict over one is credited only to the first to enter it.

**Programs left running are fenced by their start time.** We wanted to fence only those that had read a changed file. But in
`x=$(cat f); sleep 100; echo $x > g` the reader is gone, and the writer never read. No per-file rule survives a pipe.

**A repair along the way does not count towards reserving.** A task reserves from its second attempt. If each notice were an attempt, most long
tasks would hold all that they had read against everyone, to save a turn that they seldom need. Only a conflict at the stop counts.

**Each turn advances the snapshot.** Checking without advancing validates from the start every time, which with a search from the root
costs more with every turn. Advancing validates each interval once.

## What it saves, and what the fleet found

Fifty real CLI processes did 100 overlapping tasks on 349,842 files, beside 100 commits a second ([how](../docs/performance.md#real-agents)).
Starting again from nothing repeated 3,313 turns. Repair in place repeated 134, 142 and 139 in three runs, a twenty-fourth of that.
The machine was shared with other work in all of them, so trust the turns more than the times.

- **The first run broke the main line once.** The scripted model had lost a tool's result, because Codex puts a notice before it,
  and wrote a syntax error. It saw its tests fail, and stopped all the same. That is what `--verify` is for, and the fleet ran without it.
- **The second landed 99 of 100.** We let a model go after three stops in a row with no tool call. But in a busy package a model can
  rightly read three diffs, find nothing to mend, and stop each time. A diff that has been heard now counts as progress.
- **opencode took 85 s to start.** It asks git for the root commit, to name the project, which walked all the commits that the
  cluster keeps. No small tree showed that. It now finds the name in `.git`, where it would have saved it.

An independent record of faults under load found three more, each in a place where we had trusted a signal:

- Claude Code exits with 0 on SIGINT, so half a change landed. Gemini does the same when it halts a loop. An exit with 0 now lands only if the model had stopped.
- A write that an expired snapshot could not take made every retry fail, since a retry first staged all writes.
- A name that had come and gone was announced as "created", above a line that said that nothing was there. The reader believed the first.
