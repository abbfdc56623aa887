# opencode loses a notice when the user turns back to a session

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestEachSessionKeepsAllItsNoticesAndNoOthers` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** At a terminal, the user went to a second session and back, and the first turn there had a diff. After `opencode run --continue`, the model had the old text without that diff, and overwrote another's commit, with exit 0. A rewind past the diff was not stopped either.

**Cause.** A session's notices were saved only if there were more than before the turn, and at that turn the count was the other session's. A new session also started with those of the last.

**Fix.** Each session starts from its own saved notices, and they are saved whenever there is a new one.

**Cost.** None.
