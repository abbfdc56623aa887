# `chmod u-x` in a mount is dropped

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestTheOwnersBitSaysWhetherAFileIsExecutable` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The command and the run exited with 0, and the file was still executable in the tree.

**Cause.** The mount and the SDK took any of the three bits for "executable", where git and `mews import` go by the owner's.

**Fix.** All go by the owner's.

**Cost.** A mode such as 0654 is no longer executable.
