# An export undoes an edit that shortens a file after a crash

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportKeepsAnEditThatShortensAFileAfterACrash` and `TestAnExportThatStopsAgainStillKeepsAShortenedFile` in `internal/access/transfer`
- **Format or protocol:** a file `mews/BRANCH/checkout.intact` is in the repository during a checkout; nothing need be done

**How it showed.** An export was cut short. The user then emptied one of the files that it had changed, or cut off its end. The next export wrote that file again, and said nothing.

**Cause.** Any file that held only the start of what git was to write was taken for one that git had torn.

**Fix.** The record of a checkout is touched each second while git writes. A file is torn only if it was last written by five seconds after that, or before the machine started. A shortening within that time still cannot be told from git's own, nor can a removal; either is undone, and no bytes are lost that the commit lacks.
The time alone was not enough: a tester stopped the export twice, which moved it past the edit. So the inode, size and time of each file are noted before git writes, and one that still has them is not torn.

**Cost.** If git outlives mews by more than five seconds, and is then killed as well, the file that it was writing counts as an edit. The next export stops, and names it.
