# After a commit or a drop, a mount shows an old listing, and work that rests on it lands

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestScripts` in `internal/access/repair`, and `TestRepairInPlace` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An agent ran `mkdir -p pkg/sub`, listed it, and landed. Another added a file there. At its next prompt the agent was told nothing, `ls` lacked
a file that `cat` could read, and an index made from that landed. The same followed `mews drop` of a directory that had been listed before a retry.

**Cause.** The mount keeps a listing, and took it for granted that the transaction still relied on it. But a drop gives that up. And what is seen in a new
directory is no read at all, which the next transaction made up for only if `mkdir -p` had not made it.

**Fix.** A kept listing is shown only while it is relied on, or rests on nothing in the snapshot. The transaction after a commit relies on the listing of every
directory through which the snapshot did not show.

**Cost.** An agent that goes on is told of others' new files in more of the directories that it has made.
