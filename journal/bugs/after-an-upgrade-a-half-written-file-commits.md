# After an upgrade, a half-written file commits with no refusal

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAMountOfAnOlderVersionIsHeeded` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A mount of the last version had a file open, and was running or had been killed. The new `mews commit` landed the half that was there, with exit 0.

**Cause.** The mount's socket and its markers of unfinished files had both moved, and the new version looked only in the new places.

**Fix.** It looks for the old directory of markers too. While that is locked, it refuses to commit or mount. Once it is not, each marker becomes a taint, as it did before.

**Cost.** One failed `open` for each step in a kept transaction that is not mounted.
