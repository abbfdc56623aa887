# A finished export does not survive a power cut

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnExportEndsOnlyOnceItIsOnDisk` and `TestAnExportMendsWhatACrashLeft` in `internal/access/transfer`
- **Format or protocol:** a file `mews/BRANCH/checkout` is in the repository during a checkout; nothing need be done

**How it showed.** After exit 0 and a power cut, exported files were empty, and an empty `ORIG_HEAD` or `HEAD` stopped every later export.

**Cause.** Nothing synced what git or a plain export had written.

**Fix.** Each kind of export ends with `syncfs`. A checkout is recorded before it starts, and the next export writes again the files that a crash may
have torn, unless they have been edited since.

**Cost.** `syncfs` also waits for what other programs have written to that file system, at each export that moves a checked-out branch. Not measured.
