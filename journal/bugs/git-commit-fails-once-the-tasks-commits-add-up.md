# `git commit` fails for good once the task's commits add up to 190 MB

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestManyCommitsShareALargeFile` in `internal/access/git/repo`
- **Format or protocol:** the calls between the run's `git` and its mount have changed; both are one binary, so nothing need be done

**How it showed.** With one new file of 15 MB, the thirteenth commit failed with "not in a mews mount".

**Cause.** Each commit holds all that the task has changed, each copy was sent to the mount, and a request may have 256 MiB.

**Fix.** Each content is sent once. Past 160 MiB of distinct contents a command is refused before it writes anything, and the message names the limit.

**Cost.** None that was measured.
