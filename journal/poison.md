# Files that a whole-tree command cannot handle

**The problem.** One agent could break a command for everyone. After `bench/abuse poison`, a `grep` of the root failed
on a line of 34 MiB, and `export` on a link whose target is 4,096 bytes: mews allows that, and Linux one byte fewer.
Names, messages and diffs also reached terminals unescaped.

**Passing over is a result, not an error.** The matcher returns one marked match for such a file. So paging, renamed
directories, staged changes and the commit's validation need no new case, and a file that comes to be passed over, or
ceases to be, conflicts like any changed match. The gateway moves these into a list of their own, and the Go SDK
returns them as an error after the last match, so that no caller takes one for a match or misses that it happened.
The old test of a line's length looked only at the ends of chunks, so its answer depended on how a file was cut.

**A limit on a file's size.** The first guess was that size alone does no harm: plain text in 16 GiB took 13 s. But
`[^x]{3}` took 28 s for 1 GiB, and on 2 GiB the whole search timed out. One limit for all patterns would have to be the
low one, so there are two: 4 GiB for plain text, and 256 MiB for the rest. A costly pattern can still time out on less.
The real cure is a page that can end inside a file.

**Export asks the file system**, since limits on names differ by host, and passes over what it refuses. Git checks a
commit out all at once, so for a work tree the lengths are checked first. `backup`, `ls -R`, `show` and a bare git
export were tried on the same files and on paths 2,047 directories deep, and needed no change.

**Exit code 3** means "done, but for the files named". Import and export used 1 for that, which a script could not tell
from a failure.

**Escapes are dealt with in the writer** for standard output and error, if that is a terminal, and not in each command:
only `log` and `show` did it by hand before, and in part. A writer cannot tell a name's newline from ours, so a path quotes itself
when it is formatted, if it has a line break. That holds in pipes too, because that is how agents read.
