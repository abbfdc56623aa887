# Every command in a transaction waits for ever for a mount that is stopped

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommandGivesUpOnAProcessThatIsStopped` in `cmd/mews`
- **Format or protocol:** A mount's socket is now in `$MEWS_HOME/mounted`, and its requests have changed. End a running mount before replacing `mews`: a new command does not see an old mount.

**How it showed.** After Ctrl-Z on `mews mount`, `mews --timeout 1s ls` neither ended nor heeded SIGTERM.

**Cause.** Neither the call to the mount nor the wait for the journal's lock had a limit.

**Fix.** A mount that is at work sends a sign of life ten times a second, and a command gives up after `--timeout` without one. It gives up on the lock once the journal has not grown for that long, and for five seconds at least.

**Cost.** None.
