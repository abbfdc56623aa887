# An imported history shows in listings over HTTP, and keeps its directory from being removed

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOverHTTPAnImportedHistoryIsNotListedAndGoesWithItsDirectory` in `internal/node`
- **Format or protocol:** `/v1/list` leaves the file out. `List` over gRPC still has it, and now says so.

**How it showed.** `/v1/list` showed `.mews-history-...`, although a change to that name is no conflict for a listing. To remove a directory that had nothing else gave `not-empty`.

**Cause.** Both rules were kept only in the Go SDK.

**Fix.** The coordinator does not count the file when it asks whether a directory is empty, and the HTTP listing passes over it. Over gRPC it is left in:
`mews backup` finds it there, and an older one would otherwise leave every history out without a word.

**Cost.** None.
