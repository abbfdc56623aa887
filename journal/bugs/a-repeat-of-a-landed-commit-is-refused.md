# A commit that has landed is refused when it is sent again

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestARepeatOfACommitThatLandedIsNeverRefused` in `client`
- **Format or protocol:** unchanged

**How it showed.** A caller of gRPC or JSON lost the reply to an append and sent it again. The file had been reserved meanwhile, so the answer was `reserved`,
which means that nothing landed. A swap that had taken its file past 16 MiB got `too-large` in the same way. Doing the work under a new ID then did it twice.

**Cause.** A patch does not conflict with its own version, so the repeat ran on until something refused it. The coordinator read the outcome record before only two kinds of refusal.

**Fix.** It reads the record before any refusal, and gives the outcome if there is one. The errors that come before the coordinator speak of one try only, and semantics.md now says so.

**Cost.** One more round through an outcome shard's log for each refused commit. Not measured.
