# After mews is killed, a file that a child still had open commits with no refusal

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestAFileThatAChildStillHasOpenIsHalfWritten` and, in part expected to fail, `TestAFileThatWasPassedOverASocketIsHalfWritten` in `cmd/mews`
- **Format or protocol:** unchanged
- **Known issue:** If a program sends an open file over a socket and closes first the socket and then the file, and mews is killed before the receiver writes, `mews commit` lands the file as it was then. After a kill, look at `mews diff` first.

**How it showed.** A program opened a file, started a child with it as output, and closed its own descriptor. mews was killed, and `mews commit` landed the file empty.

**Cause.** The record that the file was being written went as soon as its opener had closed it.

**Fix.** It goes that early only if no other process has closed the descriptor, and the opener has no socket, and no child that is younger than the open. Otherwise it goes at the kernel's release. Always waiting for that would refuse good work after `echo x >f; kill -9`, since the program does not wait for a release. A descriptor that was sent over a socket which has since been closed leaves no sign, so to catch that would be to refuse those too.

**Cost.** Two more looks at `/proc` for each file of the tree that is written. A kill just after `cmd >f` has ended may be taken for one in the middle. Not measured.
