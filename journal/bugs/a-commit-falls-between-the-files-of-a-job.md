# `mews commit` falls between the files of a job, and lands half of it

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestACommitBesideAJobLandsAllOfItOrNothing` and, expected to fail, `TestAQuietJobIsNotTakenForAServer` in `cmd/mews`
- **Format or protocol:** unchanged
- **Known issue:** `mews commit` in a mount lands the files so far of a job that has yet to change anything, that started the commit or is older than the mount, or, under `mews mount`, that has paused for three seconds. The job's later writes fail; wait for your jobs before you commit.

**How it showed.** `cp -r a b & mews commit` landed a part of `b`, with exit 0, and so did a run whose command ended in that way.

**Cause.** A commit by another process looked only for files that were open.

**Fix.** The mount learns from its socket who asks. It waits up to three seconds for the other programs that have changed the tree and are still running, and then refuses and names one. In a run only a quiet program that `--server` names is let off. Under `mews mount` any quiet one is, and that has no fix: an agent that stays up has changed the tree and is still running too, and to commit its work is what that command is for.

**Cost.** Beside an agent or an editor that stays up, a commit waits until the last change is three seconds old.
