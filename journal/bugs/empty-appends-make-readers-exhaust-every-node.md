# After millions of empty appends, a file's readers exhaust every node's memory

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestAFullBacklogOfEmptyAppendsFitsInMemory` in `internal/service/replica`
- **Format or protocol:** unchanged

**How it showed.** A narrow token kept a file from being folded with a slow commit, made 4.4 million empty appends to it, and went over its quota so that nobody paid for the fold.
After it was revoked, 36 readers of that file took all three nodes past 2.3 GiB.

**Cause.** A backlog was weighed by its encoded size. An empty append is 2 bytes of that, but about 100 in the memory of each reader.

**Fix.** Each version weighs 320 bytes more, and each patch 128.

**Cost.** Appends to a file that cannot be folded wait after about 70,000 commits or 250,000 patches. A chain that an older version let in is folded only by a later append or replaced by a write.
