# Another's file name becomes shell syntax in a notice

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNamesInANoticeAreNoShellSyntax` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** A notice told the model to run `mews cat` on a file whose name held `;` and a command. A model that obeyed ran that command.

**Cause.** Only line breaks in a name were quoted.

**Fix.** Each path in a command that a notice gives is quoted for the shell, and so are the paths in the names of tool calls. Backquotes, quotes and unprintable bytes are written in octal, so that a name cannot end the command's own backquotes either.

**Cost.** None.
