# Writing to a git repository

**The problem.** An export must survive a crash, and run beside people who use the same repository.
The plan was to let go-git do everything. Reading its source (v5.19) showed where that would not do:

- It sets a branch by truncating the file in place, under a lock that git does not take, and syncs no object.
  So `gitrepo` writes loose objects and takes git's own `.lock` itself. The lock is a hard link to a file of
  ours, which lets the next export tell a lock that a crash left from one that a live git holds.
- Its ignore patterns also match the directories above a path, so `*`, `!*/`, `!*.go` ignores nothing below
  the top. Package `ignore` uses doublestar, and a test compares it with `git ls-files`.
- It accepts `HEAD@{1}` and answers with `HEAD`. We refuse those.

**A checked-out branch** is moved by `git merge --ff-only`, the one place where mews runs git. Refusing such a
branch, as `git push` does, would have been simpler, but it is the first thing that anyone tries.

**Where the place is kept.** A trailer in the last commit would need no file. But an export that adds nothing
must still remember how far it has looked, or a quiet tree would expire and cost a snapshot. So there is a note.

**Compression.** go-git's object writer, unbuffered and at zlib's default level, exported 500 MiB of random
bytes in 38 s. Buffered, with klauspost's fastest level, it took 15 s. Each is one run on a busy machine.

**Not done.** Objects are loose, at one sync each. A first export of millions of files should write a pack.
