# One small check kills every replica

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestShortPatternsCannotFillANode` in `internal/service/replica`
- **Format or protocol:** unchanged

**How it showed.** A token that only reads sent a check of 74 KiB, with 1,000 searches like `^\pL{990}x17$`. The nodes that validated it ran out of memory.

**Cause.** A validation kept every query that it had compiled. For a pattern that starts with `^`, Go's `regexp` copies a class's ranges into each step, so each of these took megabytes.

**Fix.** Such a pattern is compiled with an empty group in front, which matches the same and shares the ranges. A pattern with over 131,072 ranges in its classes is refused. Each compiled query has a weight, and all validations on a node keep 96 MiB of them, beyond 256 KiB each. One that finds no room is compiled again when it is needed, so no commit is refused for it.

**Cost.** Anchored patterns with large classes use the general matcher, and validations past the room compile again for each changed file. Not measured.
