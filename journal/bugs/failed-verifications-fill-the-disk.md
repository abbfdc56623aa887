# Failed verifications fill the disk with copies of their own output

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestCopiesOfDisplacedFilesDoNotFillTheDisk` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A verification built 30 MB in a directory that ignores itself, and failed. After six of those a disk of 200 MB was full, and good work could not land.

**Cause.** [The fix for displaced files](a-command-of-mews-destroys-ignored-files.md) brought this. It copied the files in a directory that was taken back, and let every copy exceed the room for an hour.

**Fix.** What a verification has made is not copied when that is taken back. Of the other displaced files, only databases, `.env` and the smallest, up to 1 MiB, may exceed the room.
Without those last, a tester showed that the copy of a short note went at once with that of a large product beside it.

**Cost.** Where room is short, the copy of any other displaced file may go as soon as the task ends.
