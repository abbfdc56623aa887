# An export with another identity undoes the branch after a node is put back

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportWithAnotherIdentityNoticesAClusterThatWasPutBack` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A single node was put back to a copy from before the last export. An export with another identity's token then committed a snapshot that undid the commits which only the branch still had, and exited with 0.

**Cause.** Only the identity that left [the marker](an-export-is-wrong-for-good-after-a-node-is-put-back.md), or an admin, may ask about it. Any other took a snapshot, without the check of what that undoes.

**Fix.** Such an export makes that check too. It may change a file if the cluster shows, at the last export's snapshot, the very version that the branch has. Otherwise it stops, unless given `--overwrite`.

**Cost.** That export also reads the old version of each file that it changes. If the last export's snapshot has expired, it cannot tell, and stops although nothing was put back; the old identity or an admin still can.
