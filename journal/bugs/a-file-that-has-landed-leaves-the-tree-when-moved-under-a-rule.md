# A file that landed at an earlier stop leaves the tree when it is moved under an ignore rule

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestWhatHasLandedStaysInTheTreeWhenItIsMovedUnderARule` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** An agent made `fixtures/a.log`, which landed. At its next prompt it moved the directory under one where logs are ignored. The tree then had the file under neither name.

**Cause.** The mount still took the file for one that it had just added, which [a later rule keeps local](a-file-that-is-ignored-after-it-was-made-lands.md).

**Fix.** A commit ends that.

**Cost.** A walk over the mount's nodes at each commit that it outlasts.
