# A backup that holds a file over the limit restores nothing

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestAFileOverTheLimitIsNamedAndAllElseIsRestored` in `internal/access/backup`
- **Format or protocol:** unchanged

**How it showed.** [Appends had taken a file past 16 GiB](appends-that-race-take-a-file-past-its-limit.md). The backup was taken and verified, but each `mews restore` stopped at that file, with none of the 30,000 others restored.

**Cause.** A restore ended at the first path that it could not write, even if no later run could write it either.

**Fix.** It leaves out a path that is over a limit, restores and checks all else, and removes its marker. Then it names the path, and exits with 3. Any other trouble with a path still stops it and leaves the marker, since another run may do better.

**Cost.** Such a file's content stays in the backup, and no command takes it out. `mews backup --verify` does not warn of it.
