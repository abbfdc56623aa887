# One conversation of a run clears another's conflicts

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestEachConversationOfARunKeepsItsOwnReads` and `TestOpencodeTurnsToAnEarlierConversation` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** After `/clear`, the second conversation heard of a change to what the first had read, and the first could then be resumed with no word of it. Whichever of the two was resumed second was refused. In opencode, an old session that was opened after another was told nothing at all.

**Cause.** All the conversations of a run shared one record of reads. opencode's plugin took every session but the first for a subagent's.

**Fix.** When the user turns to another conversation, the reads so far are shelved for the one that is left, and it takes them over when it is resumed, in this run or a later one. The plugin follows whichever session the user prompts.

**Cost.** A conversation that is left with work that has not landed has no record, since that work goes on with the next. It can be taken up again in the same run until a retry or a commit, and after that needs `--resume-anyway`.
