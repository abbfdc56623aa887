# `--verify` refuses an honest task that is run with `bash -o pipefail`

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyTakesNoShellOptionForAScript` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task that read a source, configured a build and edited the source was refused under `bash -euo pipefail -c`, and landed under `bash -eu -c`.

**Cause.** `pipefail` was taken for the name of a script, so the whole task counted as one command.

**Fix.** The arguments of `-o`, `+o`, `-O` and `+O` are skipped.

**Cost.** None.
