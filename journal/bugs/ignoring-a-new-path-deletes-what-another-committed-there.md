# A task that makes a path and then ignores it deletes what another has committed there

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task that followed ran `mkdir -p out`, and added `out` to `.gitignore`. Another committed `out/theirs`. The task's commit removed that file, with exit 0.

**Cause.** The fix for [a file that is ignored after it was made](a-file-that-is-ignored-after-it-was-made-lands.md) found that the snapshot lacked the path, and counted on a read to keep that true.
After `mkdir -p` or an append there is no such read. To copy the files out then moved the snapshot past the other's commit, and the removal took that along.

**Fix.** It first reads all that it would remove, and then decides again. A directory that another has made empty changes no listing, so that is looked for afterwards, and kept.

**Cost.** None. A line that was appended to such a path lands if another has made the file meanwhile, since a rule does not apply to what the tree has.
