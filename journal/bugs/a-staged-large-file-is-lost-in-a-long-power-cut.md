# A staged large file is lost in a long power cut

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestSpareCopiesAreSynced` in `client`
- **Format or protocol:** unchanged

**How it showed.** `mews put` of 300 KB exited with 0, and the machine was then off for longer than the retention time. The spare copy was empty, and
the commit failed with `missing-chunk`.

**Cause.** The copies were not synced, although the journal that names them was.

**Fix.** Each copy is written under another name, synced and renamed, and its directories are synced, before the chunk can be staged. That also holds
in a mount, so any process's sync of the journal is enough.

**Cost.** Three syncs for each MiB of a large file that a kept transaction writes, alongside its upload. Not measured.
