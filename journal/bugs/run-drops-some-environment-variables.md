# `mews run` drops some environment variables

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestARunPassesOnVariablesThatAShellCannotName`, `TestARunIsNotRuledByTheCallersBash` and `TestARunTakesNoProgramForAnAssignment` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `app.profile=test` and `INPUT_DRY-RUN=true` did not reach the command, which ran with its defaults, and its work landed.

**Cause.** `/bin/sh` enters the mount on the command's behalf, and dash does not pass on a variable that it could not name.

**Fix.** If there is such a variable, `/bin/bash -p` does that instead, where there is one. To hand them to `env` would have shown their values in the process list.
The first try had `--posix`, with which bash ran an exported `cd` function, complained of others, and passed its mode on through `SHELLOPTS`.
The second gave the caller's `SHELLOPTS` back with `env`, which took a program named `./a=b` for a variable, and ran its arguments. Such a one is now started through `nice -n 0`.

**Cost.** None measured. A system that has dash as `/bin/sh` and no bash at all still drops them, as it does for each of its scripts.
