# A file that is ignored after it was made lands, and `git status` does not show it

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `echo KEY=secret >.env; echo .env >>.gitignore` published `.env`. A plain `pytest` landed the files of `.pytest_cache`, whose own
ignore file holds `*`.

**Cause.** Before a commit, new rules were applied in one direction only. And an ignore file counted only while it was in the transaction.

**Fix.** What the mount added only because no rule matched is made local again if one matches at the commit. As in git, that spares what is in the
index. It also spares what was renamed from the tree or staged by a command. A local ignore file now holds, in later tasks too. A directory that only
its own ignore file empties still lands, empty, since no rule matches it.

**Cost.** After a change of rules or a rename of a directory, a commit walks the entries that the mount has shown, and asks the snapshot about each
that becomes local. Not measured.
