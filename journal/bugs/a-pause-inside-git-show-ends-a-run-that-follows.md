# A pause that falls inside `git show` ends a run that follows

- **Class:** other promise
- **Status:** fixed
- **Found by:** the recorded check of the promises, in the hands of a tester of the core
- **Test:** `TestACommandOutlastsAPauseInItsMiddle` in `internal/access/git/past`
- **Format or protocol:** unchanged

**How it showed.** A run was paused past the retention time in the middle of `git show HEAD:f`. That failed with "older than the cluster keeps", and the run was refused, with its work kept.

**Cause.** The snapshot was renewed before each of the command's requests, but the later ones still named the snapshot of the first.

**Fix.** A command that meets an expired snapshot, and has printed nothing, starts again at the renewed one.

**Cost.** None. A long `git log` that has begun to print cannot start again, so it still fails aloud, and the work is kept.
