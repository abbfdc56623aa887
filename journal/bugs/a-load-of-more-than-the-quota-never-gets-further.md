# A load of more than the quota never gets further

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestALoadOfMoreThanTheQuotaGetsFurtherEachTime` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** With `--disk-quota 100MiB`, five runs of a restore of 240 MiB landed no file, and each said to run it again.

**Cause.** A load uploaded nine batches of 64 MiB at once, so the quota was spent before any was whole. And a later run had the cluster keep the chunks of all that had landed, which is charged too.

**Fix.** Batches start at 4 MiB, and grow with what has landed. A large file that has the size of the one in the tree is first compared on the client, and if it is the same, the cluster is asked for nothing more.

**Cost.** More commits for the first gibibyte of a load, one more lookup for each large file, and a second read of one that has changed but kept its size.
