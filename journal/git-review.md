# What a second reader found in git

Each was reproduced first, by hand or on Django's repository.

- **A user's own `.mews-history` was lost.** An import wrote the history over it, `cp -r` and `export` passed over it, and one that
  landed broke `git commit` and `git log`. Refusing the name would break "names are any bytes" for a name that somebody might choose.
  A flag on the entry is the whole answer, but must pass through the protocol, the log, listings of names alone, and backups.
  The name now ends in 64 random bits instead. That one name is still special.
- **`git -C x.git log` printed the mount's own history.** Only the commands that load a slice asked whether they were in a bare repository,
  and not in an ignored one. Every command now asks, when it is run below the top.
- **`git diff A HEAD` printed lines of `HEAD` and relied on nothing.** It now reads the files in its patch. `show` and `log -p` still
  do not: in a busy tree the newest commit is a stranger's, and its patch is the past.
- **`status` missed files whose ignore rule had gone.** Staging them at each git command was the short way, and wrong: `git stash` takes a
  new rule away for a while, and `node_modules` would then land for good. They are shown to git, and staged only when the work lands.
- **`checkout REV -- path`** was refused, since `REV` may be the old `HEAD`, from before a rival's change. It is safe just when the file
  is as it was at the task's first snapshot, so that is the test.
- **`status` with 822 edited files** took 1,000 ms on a loaded machine, two thirds of it in laying out the miniature. Status prints
  nothing of an edited file's content, so both versions are now stand-ins: one blob, and hard links. Comparing hashes would save the reads
  too, but the same bytes have two hashes, inline and in a chunk. It now takes 330 to 480 ms at a load average of 145 on 32 cores,
  over half of it in those reads. The aim of 200 ms is not shown for so many changes.
- **`add -p` and `commit -v`** printed lines of a file that had only been appended to, and did not rely on it.

The random test of rivals looked only at a file's first name. Widened to every name, it failed in 3 rounds of 40. Each time git had brought
back the task's own copy beside the rival's version, which it left alone. The test now allows that alone: it fails if the old version
was never held as a copy, or if it takes the new one's place.
