# A short pattern takes seconds to compile, and holds up others' commits

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAPatternThatWouldTakeSecondsToCompileIsRefused` in `api`
- **Format or protocol:** unchanged

**How it showed.** A pattern of a thousand wide ranges, with case ignored, took 6 s to compile, and passed every limit. That time is charged to nobody and cannot be interrupted. A search spends it on the gateway and again on each shard. By reading, if such a search is reserved, every other identity's commit under its path spends it too.

**Cause.** The parser folds case one character at a time, and the limits were checked only on what it had made.

**Fix.** The widths of the ranges, and the named classes, are counted in the text before it is parsed.

**Cost.** With case ignored, a pattern can have about eight ranges that span most of Unicode, or fifty of the size of the Han block. Any pattern can have 256 named classes.
