# MCP lands a change on a stale link, a stale absence, or a file that it has only sampled since

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAChangeIsNamedHoweverThePathWasLookedAt`, `TestAFileIsStillWatchedAfterAnAbortOrADiff` and `TestToMakeWhatWasFoundMissingRefusesNothing` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client read a file, somebody changed its last line, and the client looked at its first. Its next change landed without a word. So it did after a link that it had read through was pointed elsewhere,
after a path appeared that `get_file_info`, a listing or a search had found missing, and after a directory went that `get_file_info` had described.

**Cause.** The server watched the version of which the client had last seen any part. It kept nothing of links, of directories, or of calls that found no such path.
And it stopped watching a file once a change to it was aborted, or `retry` had shown its diff.

**Fix.** The version that is watched is kept apart, and gives way only to all of a later one, or to the client's own change. Links, directories and those absences are watched too, and after an abort or a diff, the snapshot's version.
A directory that the client makes itself refuses nothing. A listing that failed and one that is empty still count as the same.

**Cost.** One more request for a read that finds nothing, and two for each link. A client that samples a file before and after another's change is refused once.
