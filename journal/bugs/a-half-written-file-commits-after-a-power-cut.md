# After a power cut, a half-written file commits with no refusal

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheJournalAloneTellsOfAHalfWrittenFile` in `cmd/mews`
- **Format or protocol:** An edit in a transaction's journal has a new field, `writing`, and `$MEWS_HOME/writing` is only read, for what an older version left there.

**How it showed.** `slow >data` was running, some other file was synced, and the power failed. `mews commit` landed an empty `data`.

**Cause.** The truncation was in the journal, and so was synced. That the file was unfinished was in a file of its own, which was not.

**Fix.** That is now an edit in the journal, made before the file's first change. Whatever part of the journal survives has it.

**Cost.** Two small frames for each file that is written, in place of a file that was made and removed. Not measured.
