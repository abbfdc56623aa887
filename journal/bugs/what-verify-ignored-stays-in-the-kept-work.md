# What a verification wrote under its own ignore rule stays in the kept work

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatVerifyHasIgnoredGoesWithItsRule` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A verification added `out/` to `.gitignore`, wrote `out/env`, and failed. `mews commit` of the kept work landed `out/env`, and no rule.

**Cause.** The rule was taken back, but local files are not. They were then no longer ignored, and were staged as the task's own.

**Fix.** A local entry that was made during the verification, and that no rule matches once that is taken back, is removed. If the verification had moved older files there, mews warns, and keeps a copy of those.

**Cost.** The next verification makes those files again.
