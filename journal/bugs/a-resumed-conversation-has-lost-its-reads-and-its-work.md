# A resumed conversation has lost its reads and its work

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestResumedConversations` and `TestATaskThatIsCutShort` in `internal/verify/agents`
- **Format or protocol:** `$MEWS_HOME/conversations` is new. A conversation from an earlier version has no record, and needs `--resume-anyway`.

**How it showed.** With `--continue` or the like, a model wrote a file from the text that it remembered, over another's commit. After a failed run it made only the second half of its change, which landed alone. Both exited with 0, on all four agents.

**Cause.** Each run began with an empty transaction, and nothing tied a conversation to its last one.

**Fix.** The first hook names the conversation, and a record under the home names its transaction. A run that resumes it takes that transaction's reads and changes into its mount, as a retry would, before the model is asked. The reads of a run that has landed are shelved beside the record. With no record the agent is stopped, unless `--resume-anyway` is given, and the model is then warned. opencode's notices are kept too, since its own session lacks them. Git's stash is not carried over, and at first a resumed model was not told so, and landed the rest. It is now given the archive that holds those files (`TestAResumedModelIsToldWhereItsStashIs`).

**Cost.** Each conversation leaves its reads on disk for 30 days. A fork, and a conversation whose kept work was committed by hand, need the flag. Time not measured.
