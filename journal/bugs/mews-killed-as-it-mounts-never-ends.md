# A mews that is killed as it mounts never ends

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNothingIsLeftWaitingForAMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `kill -9` within a millisecond of the mount left a thread in state D, with the locks of its transaction and its layer.

**Cause.** go-fuse's `WaitMount` opens and closes a file in the new mount. If the serving threads die meanwhile, nobody answers, and the waiting
thread keeps the device open.

**Fix.** mews does not call it. It only protects a process that opens files in its own mount, as some tests do, and those now ask for it.

**Cost.** None.
