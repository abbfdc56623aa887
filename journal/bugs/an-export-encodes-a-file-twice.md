# An export encodes a file twice

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportDoesNotEncodeAFileTwice` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** An import from disk and then `export --git`, with no agent at all, spoiled each file that had a `working-tree-encoding`, such as a UTF-16 `.rc` file, in the work tree and in every clone.

**Cause.** The import took the converted bytes, the export stored them as the blob, and git converted them again. The guard for [filtered files](an-export-commits-filtered-files-as-plain-text.md) knew only `filter=`.

**Fix.** That guard also names and leaves out a file with such an attribute, unless it is plain UTF-8, as git stores it.
At first that also kept out binary files whose encoding is given as UTF-8, which git does not convert (`TestAnEncodingOfUTF8KeepsNoFileOut`), and dropped a large one that was only renamed (`TestALargeEncodedFileThatCameAsGitStoresItMayBeRenamed`).

**Cost.** An agent's change to such a file must be committed with git, unless the tree was imported with `--rev` and the file is small enough to be stored without chunks.
