# A build directory outside the mount keeps an abandoned edit, and the next task uses it

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`
- **Format or protocol:** a layer may have no entries, and may have an empty file called `unsaved`. Nothing needs doing

**How it showed.** With `CARGO_TARGET_DIR` outside the mount, a task edited a source, built it and failed. The next task's `cargo run` ran that program, and its output landed.

**Cause.** A layer with no ignored files was deleted, along with its record of times. So the source went back to the time of its commit. A mount that was cut short left no record either.

**Fix.** The layer is always saved. It is marked while a mount has it, and when it is emptied. A mount that finds the mark, or an index that it cannot use, makes the whole tree look new.

**Cost.** After a task that was cut short, tools that go by times build in full once. After that, and after any task whose changes did not land, the next mount starts 30 ms later,
and files no longer show the times of their commits. `--layer none` still remembers nothing.
