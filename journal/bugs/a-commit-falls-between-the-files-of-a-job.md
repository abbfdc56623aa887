# `mews commit` falls between the files of a job, and lands half of it

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestACommitBesideAJobLandsAllOfItOrNothing`, `TestAQuietJobIsNotTakenForAServer` and, expected to fail, `TestAJobThatLooksLikeAServerRefusesTheCommit` in `cmd/mews`
- **Format or protocol:** `mews mount` has `--server PROGRAM`.
- **Known issue:** `mews commit` takes a job for an agent or a server, and lands the work without the rest of it, if the job is idle other than in a sleep, and listens on a socket, watches the tree, or has for its input a pipe, a socket or a terminal's foreground that the committer does not share; if it has changed the tree, that takes `mews mount` and three quiet seconds. The job's later writes fail, and under `mews mount` the ignored files that it has written so far last, so wait for your jobs before you commit.

**How it showed.** `cp -r a b & mews commit` landed a part of `b`, with exit 0, and so did a run whose command ended in that way. After a first fix, so did a job that had paused for three seconds or was older than the mount, and one that had yet to write was cut off.

**Cause.** A commit by another process looked only for files that were open.

**Fix.** The mount learns from its socket who asks. It waits up to three seconds for the other programs that are in the mount, or have changed the tree however old they are. Then it refuses, and names one that is at work or [is no server](a-detached-job-is-taken-for-a-daemon.md). It names the job itself: at first it named the oldest program above it, which may be the agent, and to give that one to `--server` lets off all its jobs. Here a program that has an input of its own is a server too, since an agent or an editor that stays up is one. In a run, one that has changed the tree is let off only by `--server`. The programs that have started the commit, or are piped into it, have asked for it, and get what they have written so far.

What remains has no fix. A program writes a file, and waits for a line of input. In one history it is an agent whose task is done, and to commit its work is what the command is for. In the other the line is data for its second file. They are the same until the line comes.

**Cost.** Beside an agent or an editor that stays up, a commit waits until the last change is three seconds old. It is refused while any program in the mount keeps a processor busy, as a language server may at its start. Each commit of a mounted transaction looks through `/proc`, three times if anything else is in the mount. Not measured.
