# A file that a notice has shown is not relied on, so its next change is overwritten unseen

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestAFileThatANoticeHasShownIsReliedOn` in `internal/verify/agents`
- **Format or protocol:** unchanged; `client.View` gains `Lines`

**How it showed.** A model ran `grep`. Another agent added a file with a match, and the notice showed all of it. That agent then added a line with no match.
The model heard nothing, rewrote the file from the notice, and landed without that line. `mews retry --show` and MCP's `retry` did likewise.

**Cause.** The diff showed more than the search had, and only the search's result stayed relied on.

**Fix.** A diff of a file's lines that clears a conflict over a search is a read of that file.

**Cost.** A task that has been shown the diff of a busy file now conflicts with its other changes too. To clear the conflict by running the search again avoids that, as does `mews drop`.
