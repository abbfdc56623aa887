# `git diff REV^!` prints nothing

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestADiffOfACommitWithItsParentsIsNotOneWithTheWorkTree` in `internal/access/git/past`
- **Format or protocol:** unchanged

**How it showed.** For a commit that had landed, it printed nothing and exited with 0. So did `REV^-`.

**Cause.** The operand counted as one commit, so the work tree was added as the other side, and git made a combined diff of three.

**Fix.** It counts as two.

**Cost.** It is refused for a commit with no parent, which git would compare with the work tree.
