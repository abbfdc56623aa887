# Where the mount cannot know, it relies or refuses

**The problem.** An outside check found ways in which `mews run` exited with 0 and committed the wrong thing. Most came of a guess:
that an ignored name was never a committed one, that a program asks about its output only to choose a buffer, that a file is whole once it has been flushed.

## Appends

The offset of a descriptor that appends is the file's size, and `lseek` gets it from the kernel without a request to us.

| Option | Outcome |
|---|---|
| Guess from the program's name, and from where its output goes | What we had. A program that wrote a heading only to an empty file wrote a second one |
| Rely on every append | Sound, but every shell script that adds a line to a shared log conflicts with every other |
| Open the file as a stream, which has no offset | Not built. It would fail `lseek` in programs that work on a disk |
| Hold the read while the file is open, and withdraw it if only the shell ever had the descriptor | Chosen |

Each process that has a descriptor flushes it on closing it, so the mount hears of them all. The shell is known by its executable, and the
count of its read calls shows that it has neither run another program in its place nor read the offset from `/proc`.
A shell that exits with the file still open cannot be told from such a program, and relies on it.
With 50 scripts appending to one journal while nodes were killed, 110 of 150 transfers landed within three retries, in one run.

## Ignored paths

Whether a path is local was decided from its name, once. Now one function asks the rules and the snapshot, and is asked again after a rename.
The first version also asked again whenever a command ran, after the rules had changed. But `mews cat rules > .gitignore` runs
while that file is empty, and would have committed every build product. So it is asked only before a commit.

## Links

The kernel asks for a link's text each time that it follows it, in the same request as `readlink`. So the mount walks the target then, and refuses both.
Judging the text alone was not enough: a link that is safe by itself can pass through one that the program made, or be moved to a shallower directory.
Rewriting the text would have shown programs something untrue, which they might commit.

## Files left open

The kernel releases a file in the background, after `close` has returned. A marker that lasted until then would outlive a mount
that was killed just after a file was finished. A flush alone is too early, since a shell flushes after each `>&3`. So the marker goes at
a flush only if the process that opened the file has no descriptor for it left, and otherwise at the release.

## Programs left running

A review found three more ways to land a part of the work with an exit of 0. `cp -r a b &` landed 84 of 5,632 entries, because the mount
ended between two files. `mews commit` did not ask whether a file was being written. And the lock that a run passes to its programs had
descriptor 63, which bash gives to `<(...)`, so `cp <(echo hi) f` committed an empty file.

To refuse whenever any program is left running would be the simplest rule, but build tools leave daemons. So a run waits for them,
and refuses if they go on making changes. It finds them by their environment. A pipe would miss those that Python starts, which closes
descriptors, and to adopt orphans would mean reaping them for as long as the command runs.
