# A task that has searched a tree with a busy task board can neither commit nor retry

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestSearchesOfABusyBoardDoNotEachGoThroughEveryVersionOfIt` and `TestValidationBlamesWhatSearchingEveryVersionWould` in `internal/service/replica`; `TestAValidationInSeveralStepsMissesNothing` in `client`
- **Format or protocol:** `Validate` gains `may_pause`, and its response `paused`. Older nodes ignore them; nothing to do.

**How it showed.** A task ran ten greps from the root, and found nothing. Others then made 3,750 swaps on a board of 512 KB. Its commit ended after 30 s as `fenced`, and `mews retry` timed out too.

**Cause.** Each search was run on each version of the board, and each version was assembled again for each search. The whole validation was one request, so nobody could tell it from one that was stuck.

**Fix.** The versions are gone through once, in one buffer, and the lines in which each differs from the last are kept (`api.DiffLines`). A search tries those lines, and
the whole version only if one matches, if they move a match that has a line number, or if the file may have become binary. Comparing contents, and not reading the patches,
also covers a file that is rewritten whole, appends without a newline, and the searcher's own swaps. A result that changed and changed back still conflicts; to compare only the two ends
would have been simpler, and was passed over for that reason. A replica also pauses between files after 200 ms, which counts as [progress](a-large-rename-starts-over-without-end.md).

**Cost.** With thirty greps that commit now takes 0.3 s. The work is still the versions times the file's size, once, and one file is one step: by arithmetic, a board of 16 MiB with thousands of new versions would need a longer `--timeout`.
