# A file in git's index does not land if it was made while ignored

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestATrackedFileLandsWhateverTheIgnoreRulesSay` in `cmd/mews`, in its case of a lifted rule
- **Format or protocol:** unchanged

**How it showed.** A task made an ignored file, lifted its rule, added the file and put the rule back. The rest of the work landed without it, with a warning and an archive.

**Cause.** A file whose rule has gone stays local until the commit, and no file that was local could be exempted from the rules.

**Fix.** It can be if no rule matches it at that moment, since the task could then have committed it anyway.

**Cost.** None.
