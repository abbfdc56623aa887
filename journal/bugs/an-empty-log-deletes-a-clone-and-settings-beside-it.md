# An empty log of a failed task deletes the clone and the settings beside it

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`
- **Format or protocol:** an entry in a layer's index says whether it is new. Those of an older index count as not new

**How it showed.** One task left a clone and `.env` in `deps`. The next wrote an empty `deps/err` and failed, and all of `deps` was gone.

**Cause.** [The fix for half an install](dropping-stamps-leaves-half-an-install.md) dropped the whole directory, whoever had made the rest.

**Fix.** A directory that holds packages, settings or a clone goes whole only if the work that did not land made all of it. Otherwise it loses its stamps, and the other products that this work added.
A tester found that this at first took a build directory's own `.gitignore` or `depend.make` for packages, and so left half of that directory. Those no longer count.

**Cost.** Packages that such work adds to an older directory last without their stamps.
