# One refused hard link keeps a narrow token's work from landing

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestRunWithANarrowToken` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `ln lib/y svc/y`, with a token that may only read `lib`, every later git or `mews` command failed with "may not write lib/y",
and so did the commit.

**Cause.** A new name marked the whole file as written, so it was staged under its old name too. That was refused each time.

**Fix.** A new name of an unchanged file is staged alone, so the link succeeds. A write through it is refused at once, as it would change the other
name.

**Cost.** None.
