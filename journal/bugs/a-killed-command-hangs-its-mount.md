# A command that is killed with the journal locked hangs its mount for ever

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestACommandThatIsKilledWithTheJournalLockedDoesNotHangTheMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A script had a log in the mount open, and ran `timeout -s KILL ... mews append` beside a program that removed files. Within seconds everything in the mount stood still, and only killing mews ended that.

**Cause.** A process that exits closes its files before it gives up its locks. The killed command had inherited the log, and waited for the mount to flush it. That waited behind a removal, which waited for the journal, which the command still had locked.

**Fix.** A flush that has taken a second looks at its caller. If that is exiting with a file locked, it is answered at once, since it would not hear of an error, and the flush goes on behind it. The file's release waits for that, and a failure taints the transaction as before.

**Cost.** A goroutine for each flush; not measured. The mount stands still for a second after such a kill.
