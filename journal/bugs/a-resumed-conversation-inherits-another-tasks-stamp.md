# A conversation that is resumed by its ID inherits another task's stamp, and makes it last

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAResumedConversationHasOnlyItsOwnStamps` and `TestAStampGoesWithWorkThatIsSetAsideAtAResume` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A conversation landed. Another task in that directory ran `test -e done || { generate; touch done; }`, and failed. The conversation
was resumed, found `done`, skipped the step and landed, and so did every task after it.

**Cause.** A mount kept [the stamps of work that had not landed](a-stamp-outlives-work-that-did-not-land.md) whenever it was to resume a conversation, whoever's work that was.

**Fix.** It keeps them only if the layer was saved by the task whose work the conversation still has. And if some of that work is set aside as it is taken
over, they do not outlast the run: only a retry was counted as undoing work.

**Cost.** None.
