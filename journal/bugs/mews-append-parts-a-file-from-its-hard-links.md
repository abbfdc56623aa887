# `mews append` in a run parts a file from its hard links

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestMewsAppendReachesEachHardLink` in `cmd/mews`
- **Format or protocol:** see [the same for ignored files](a-command-of-mews-destroys-ignored-files.md)

**How it showed.** After `ln a b` and `mews append` to `a`, `b` lacked the new lines, and landed without them.

**Cause.** The command stages a change to one path in the transaction, which has no hard links.

**Fix.** It asks the run's mount, and appends through that if the file has another name.
`mews put`, `swap` and `mv` still act on one name, as an editor that replaces the file does, and so does a command that reaches the transaction from outside a run. The guide now says so.

**Cost.** None: to link the file has read it already.
