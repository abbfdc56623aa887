# When a token ends and git or a `mews` command meets that first, the work is discarded

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWorkOutlivesItsTokenWhateverMeetsThatFirst` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A token was revoked in mid-task. `git log` failed, the script with it, and `mews run` discarded the work. In a pipe the failure was missed, and an empty file could be committed.

**Cause.** Work was kept only if the mount's own first failure was about the token.

**Fix.** A failure for any trouble of mews's own taints the transaction, by whatever way it came, and a command that then fails has its work kept.

**Cost.** More transactions are left in the home after an outage.
