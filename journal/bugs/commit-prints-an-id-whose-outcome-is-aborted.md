# After a retry in a mount, `mews commit` prints an ID whose outcome is "aborted"

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnIDThatCommitPrintsHasTheOutcomeOfTheWork` in `cmd/mews`
- **Format or protocol:** `mews outcome --json` may have `successor`. `$MEWS_HOME/landed` has a link for each ID of a mount whose work landed under another.

**How it showed.** With `MEWS_TXN` as it was before the retry, `mews commit` printed that ID as committed or unknown. `mews outcome` called it aborted, so a script did the work twice.

**Cause.** The command reported the ID that it was given, and not that of the transaction which it had joined.

**Fix.** It reports the one that it joined, also when it is run again after the work has landed. `mews outcome` of an earlier ID still says `aborted`, since that answer may never change, and names the successor if the home knows it.

**Cost.** One more sync when work lands after a retry in a mount.
