# `mews append` fails in Codex's sandbox

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCodexLandsOnlyWholeWork` in `internal/verify/agents`, and `TestASandboxsMountsSayWhatItMayChange` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews append`, `put`, `swap`, `rm`, `mv` and `mkdir` failed there for want of a socket, though the docs say that `mews` works.

**Cause.** Only commands that read were forwarded to the mount's process, which has more rights than the sandbox.

**Fix.** From a sandbox these are forwarded too, with their input. The mount's process reads the caller's table of mounts, and refuses any path that the caller could not write itself.

**Cost.** Input from a sandbox is limited to 64 MiB.
