# `mews mcp` and `mews swap` destroy the ignored files of a run

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestMCPDestroysNoIgnoredFile` in `cmd/mews`
- **Format or protocol:** a run's mount answers its request about local files for `swap` too. With an older mount, nothing changes

**How it showed.** In a run, `write_file`, `move_file` and `append` replaced a `.env` that the client had never seen, and the new one was committed.

**Cause.** They asked only the transaction, which has no local files.

**Fix.** In a run they ask the mount, and refuse. So does `mews swap`. Under `mews mount` they [cannot ask](a-command-of-mews-destroys-ignored-files.md).

**Cost.** One more request to the mount for each new file, append or swap. Not measured.
