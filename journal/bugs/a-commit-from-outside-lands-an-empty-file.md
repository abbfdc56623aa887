# `mews commit` lands a file that is being written, as an empty one

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommitFromOutsideLandsOnlyWholeFiles` in `cmd/mews`
- **Format or protocol:** A mount's socket is now in `$MEWS_HOME/mounted`, and its requests have changed. End a running mount before replacing `mews`: a new `mews commit` refuses beside an old mount, and no other new command waits for it.

**How it showed.** A job in `mews mount` wrote one file after another. `mews commit` beside it exited with 0, and the last file landed empty.

**Cause.** The mount checked that nothing was half written, and answered. The committing process froze the journal a moment later, and in between the job had made its next file.

**Fix.** The connection stays open over the freeze, and the mount admits no request that changes anything until it closes (`holdWriters`). Reads go on, since the committing program may itself be a file of the mount. A job that goes on afterwards gets errors. With the hold taken out, the differential test showed the bug in about one program of a hundred. It now stops the committing process again and again, and shows it several times in a run, or once on a very busy machine. A commit now also [waits for a job](a-commit-falls-between-the-files-of-a-job.md), so in the test the job starts the commit itself.

**Cost.** Writers wait for one sync of the journal. If the process is stopped in just that moment they wait ten seconds, and the work must then be accepted with `mews drop`. Not measured.
