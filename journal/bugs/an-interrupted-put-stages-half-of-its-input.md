# An interrupted `put` or `append` stages half of its input

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients and connectors
- **Test:** `TestInputThatASignalCutsShortIsNotWritten` and `TestInputThatASignalCutsShortIsNotForwarded` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Ctrl-C on `generate | mews put f` staged what had come so far, and exited with 0, in about a quarter of the tries if `f` was staged already. From a sandbox, the signal was not looked at.

**Cause.** The signal kills the generator too, so the input ends. That end could reach the command before its own signal had passed through Go's runtime to the context.

**Fix.** At the end of the input, the command sends a marker signal to itself and then to each of its threads, and waits for each. Any earlier signal has been delivered by then, and makes the end an error. To look at the context alone leaves the race as it is. A generator that dies by itself cannot be told from one that has finished: that takes `set -o pipefail`.

**Cost.** About ten signals for each `put` and `append`, or 2 s if the caller has blocked `SIGWINCH`. Other systems than Linux get only the first marker.
