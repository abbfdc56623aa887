# A file that an earlier mount made lands, though the next one has ignored it

- **Class:** security
- **Status:** fixed
- **Found by:** the developer who was fixing [the same within one mount](a-file-that-is-ignored-after-it-was-made-lands.md), and a tester of the mount
- **Test:** `TestWhatAnEarlierMountMadeStaysLocalOnceItIsIgnored` and `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A run wrote `.env`, met a conflict and kept its work. A mount of the retried transaction added `.env` to `.gitignore`, and the
commit published it. So did a resumed conversation, and a task whose file a failed `--verify` had rewritten.

**Cause.** Only a mount's own nodes knew that a file was in the transaction just because no rule had matched it.

**Fix.** A mount that starts on earlier work, or takes it over, notes the new paths that no rule matches then, and treats them as its own. The first
try lost track of them when their directory was renamed. What a verification may replace is noted in the same way.

**Cost.** A transaction does not say who staged a file. So one that `mews put` staged before the mount began also stays local, if the mount then
ignores it. Such a mount reads the ignore files above each new path as it starts. Not measured.
