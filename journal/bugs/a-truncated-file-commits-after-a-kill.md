# After mews is killed, a file that a child still had open commits with no refusal

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAFileThatAChildStillHasOpenIsHalfWritten` and `TestAFileThatWasPassedOverASocketIsHalfWritten` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A program opened a file, started a child with it as output, and closed its own descriptor. mews was killed, and `mews commit` landed the file empty.

**Cause.** The record that the file was being written went as soon as its opener had closed it.

**Fix.** It goes that early only if the opener is one of the system's shells or file tools, which send no descriptor over a socket, if no other process has closed the descriptor, and if the opener has no child that is younger than the open. Otherwise it goes at the kernel's release. Always waiting for that would refuse good work after `echo x >f; kill -9`, since the program does not wait for a release. A first fix trusted any opener that had no socket, and missed one that had sent the file and then closed the socket.

**Cost.** Two more looks at `/proc` for each file of the tree that is written. A kill just after `cmd >f` has ended, or after any other program has closed a file, may be taken for one in the middle. When Python closed a file and killed mews with its next statement, the commit was refused as half written 5 times of 6, and in another trial 6 of 6. With a pause of 1 or 10 ms, on a busy machine, it was 1 of 6 each. The work is kept, and `mews drop PATH` accepts the file.

That cost stays. The mount hears the same from such a program as from one that has sent the file away, up to the release, and the kernel sends that only after `close` has been answered. To tell them apart sooner would take a look at every descriptor and socket on the machine at each close, and would still miss those that mews may not see.
