# `--verify` hides a file that was linked into place from a temporary one

- **Class:** other promise
- **Status:** fixed
- **Found by:** a developer, after the fix for [hard links](verify-keeps-a-product-of-a-hard-link-or-a-process-substitution.md)
- **Test:** `TestVerifyPassesOnASoundTree` and `TestVerifyNeverPassesOnAStaleProduct` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `cp a tmp; ln tmp out; rm tmp`, where only `out` is ignored, every verification went without `out`.

**Cause.** That fix made `out` rest on `tmp`, which had gone.

**Fix.** If the task has made a file, links it, and removes the first name before any other ignored link is made, that is a move, as by `mv`. The file still rests on what it was made from.
A script's own temporary files are no sources either, however many it links.

**Cost.** A new source that is linked last and then removed by the same task is taken for one that was moved. That is no stale product: `ln new out; rm new` is `mv new out`, and `out` holds what the task wrote, as if it had written it there. Several files that the task's own shell links before it removes them
are still hidden, as copies of them would be, since that is also how a source is staged and then dropped.
