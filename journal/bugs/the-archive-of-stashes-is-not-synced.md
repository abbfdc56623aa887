# The archive of stashes does not survive a power cut

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestTheArchiveIsOnDiskBeforeTheStateIsSaved` in `internal/access/git/repo`
- **Format or protocol:** unchanged

**How it showed.** By reading: a stash takes work out of the work tree, and its only other copy was in the page cache.

**Cause.** The archive was written and renamed with no sync.

**Fix.** The file is synced before the rename, and its directories after.

**Cost.** Three syncs for each git command while there is anything to archive. Not measured.
