# Ctrl-C in an interactive program discards its work

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestRun` in `cmd/mews`, the case "but what mews itself cuts short is kept"
- **Format or protocol:** unchanged

**How it showed.** One Ctrl-C at the prompt of `mews run -- python3` ended Python, and threw away all that it had written, without a word.

**Cause.** The terminal sends the signal to mews too, which stops the command. It then took that end for the command's own failure. Only [the known agents](an-interrupted-agents-work-is-discarded.md) were excepted.

**Fix.** If mews has had a signal, whatever is staged is kept, and named.
To leave Ctrl-C to the command was rejected: a shell goes on after a step that catches it, and may then exit with 0 after half of the work.

**Cost.** An interrupted run leaves a journal under `$MEWS_HOME/txn` until it is committed or aborted. Ctrl-C still ends the program.
