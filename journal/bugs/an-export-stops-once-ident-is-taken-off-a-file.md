# An export stops once `ident` is taken off a file

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of a fix
- **Test:** `TestAnExportGoesOnOnceIdentIsTakenOffAnExpandedFile` in `internal/access/transfer` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a file is exported with its `$Id$` expanded and then loses the `ident` attribute, an export of its next edit to a work tree stops for local changes. Nothing is lost. Remove that file from the work tree, check it out, and export again.

**How it showed.** An agent edited a file whose `$Id$` git had expanded, and another removed the attribute. The export of the next edit was refused for local changes that nobody had made.

**Cause.** Git writes the file to the work tree with its new hash. Without the attribute, that matches neither the blob nor a checkout of it. No fix was tried.
