# `--verify` keeps a stale file that was made by a hard link or through `<(...)`

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestVerifyNeverPassesOnAStaleProduct` and `TestVerifyPassesOnASoundTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** One task ran `cp -al s out`, or `sort <(cat s/a) > out/a`. The next broke `s/a`, and passed a verification that read `out/a`.

**Cause.** A link opens nothing, so its new name had no sources. And only a pipe at a command's input or output joined it to the others of its shell.

**Fix.** An ignored name for a file of the tree rests on that file's content. A command that has a pipe at descriptor 62 or 63, where bash puts it, counts as piped.
Other shells use other numbers. What comes through those has left the mount, as [what goes through a file outside it](verify-passes-on-stale-products.md) has.

**Cost.** None.
