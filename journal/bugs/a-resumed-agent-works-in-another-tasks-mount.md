# A resumed agent works in another task's mount

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestResumingAmongOtherTasks` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A conversation was resumed by its ID while another task had its old mount point. Codex and opencode read that task's files, and their writes there were refused. Codex's run then landed the kept half of its work, with exit 0.

**Cause.** Both go back to the directory in which a conversation began, and a run takes the first mount point that is free.

**Fix.** The record names the mount point, and a run whose command line has the conversation's ID takes that one if it is free. If it is not, Codex is given the new directory with `-C`, and a model is told that its paths have changed. opencode has no such flag, so it is stopped before its model is asked.

**Cost.** opencode cannot be resumed while another task has its mount point.
