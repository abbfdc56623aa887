# A transaction's journal takes damage for a torn write, and the other way round

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestDamageToTheLastChangeIsNotTakenForATornWrite` and `TestAHoleAfterTheLastSyncLeavesWhatWasSynced` in `client`
- **Format or protocol:** a journal has seal frames, which older versions read as empty edits; open transactions need nothing

**How it showed.** One flipped bit in the last `mews put` made the commit land without it, silently. And after a power cut that left a hole among a
mount's unsynced frames, the whole journal was called damaged, with the files that had been synced.

**Cause.** A bad frame was judged by its position, which says nothing of whether it had been synced.

**Fix.** Each sync is followed by a seal. A bad frame with a seal after it is damage, and any other is cut off. A journal that has no seal yet is
judged as before. The seal is not itself synced, so a power cut that loses it, followed by damage to that same frame, would still pass for a torn
write.

**Cost.** 15 bytes and one write for each sync. Not measured.
