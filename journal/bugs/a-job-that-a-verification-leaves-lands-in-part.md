# A job that `--verify` leaves running lands in part

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAJobThatAVerificationLeavesLandsWholeOrNotAtAll` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `--verify 'generate > /dev/null 2>&1 &'` landed the first of the generator's two files, with exit 0.

**Cause.** What a verification writes lands with the work, but only the programs that the main command had left were waited for.

**Fix.** Those of the verifying command get the same three seconds. If one that has changed the tree is still there, and `--server` does not name it, what the verification wrote is taken back and the work is kept. One that has changed nothing is cut off and named: tests often leave a server behind, and nothing of it lands.

**Cost.** Three seconds for a verification that leaves a program running, and a look at `/proc` after each.
