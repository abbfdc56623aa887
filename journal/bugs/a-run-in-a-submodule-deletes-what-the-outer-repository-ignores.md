# A run in a submodule deletes what the outer repository ignores

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of a fix
- **Test:** `TestARunInAnInnerRepositoryLeavesWhatTheOuterOneIgnores` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A run inside a submodule does not see the local files of its layer that only the outer `.gitignore` matches, as after a shared `--layer` or an upgrade. It deletes them, with no warning, if it makes or removes their directory. Give the submodule its own rules for such files.

**How it showed.** A layer had a submodule's `.env`, which only the outer `.gitignore` matched. Once the outer rules [stopped at the submodule](an-outer-gitignore-keeps-an-inner-repositorys-files-local.md),
the first run there that looked for the file deleted it, with no warning and no copy.

**Cause.** An inherited entry goes when no rule matches it any more. But this rule had not gone: it only did not hold for that run.

**Fix.** An entry that the outer rules match stays in the layer. That run does not see it, and it shows again in a run at the outer top, or once the submodule has a rule for it.

At first such a file was committed if its directory moved to an ignored name and back. Now it stays local, if one run makes both moves.

**What remains.** To that run the file's directory is absent or empty, so `mkdir`, `rmdir` or a rename over it takes the file with it.
To show the file instead would keep the task's edits to it from landing, which is the first bug again.

**Failed try.** To keep every entry whose rule has gone passed the tests of layers, but then such a file follows a move unseen, and comes back any time later.

**Cost.** Such files keep their room in the layer.
