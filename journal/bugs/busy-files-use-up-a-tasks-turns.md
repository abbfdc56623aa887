# Busy files use up a task's turns

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the fix for [a task that listens late](a-task-that-listens-late-never-gets-its-turn.md), which caused it
- **Test:** `TestTurnsAtABusyFileCostNoneOnceItIsHot` in `internal/service/notice`
- **Format or protocol:** unchanged

**How it showed.** A task read four busy files, 15 s apart, and a hot one last, as its conflict had advised. It got no turn at the hot one, and never landed.

**Cause.** Turns at files that were only busy came out of the same three.

**Fix.** They are counted apart. A window at a busy file does not put off the first one once the file is hot, and such windows take at most half of the hub's room.

**Cost.** A task can have six turns in all.
