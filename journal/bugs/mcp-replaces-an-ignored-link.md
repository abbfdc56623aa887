# `mews mcp` replaces an ignored link

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestMCPReplacesNoIgnoredLink` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `write_file` of `.env`, which was a link, committed a `.env`.

**Cause.** The tools asked the mount only whether it had a local regular file there.

**Fix.** A link counts too. A directory [still does not](a-command-of-mews-destroys-ignored-files.md).

**Cost.** None.
