# A directory's time hides new names from `make`

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With a committed `index: docs`, `make` found nothing to do after another agent had added a file to `docs`.

**Cause.** A directory that the layer had never listed was dated 2001.

**Fix.** Such a directory looks new, as in a fresh clone. It keeps one time from its first listing until its names change.

**Cost.** What depends on a directory is built once more in each layer, or in each task if nothing lists that directory.
