# `mews commit` exits 1 although it has landed

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCommands/unprinted` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews commit >/dev/full` landed and exited with 1, as did `mews --json append`. A script that tried again appended twice.

**Cause.** The error of printing the result became the command's, and a closed pipe killed it.

**Fix.** Once a change is made, by `commit`, a file command, `revert`, `import` or `run`, a failure to print goes to stderr and leaves the exit code
alone. A closed pipe is such a failure.

**Cost.** None.
