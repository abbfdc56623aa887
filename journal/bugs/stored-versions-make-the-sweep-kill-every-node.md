# Stored versions make the sweep kill every node, again after each restart

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAPageOfTheCensusMayEndAmongTheVersionsOfOneFile` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** A narrow token exchanged two files of 32,768 chunks some 1,500 times. The next sweep ran the nodes out of memory, and so did each one after a restart.

**Cause.** A page of the census ended only between files, and listed every chunk of every version.

**Fix.** A page may end between two manifests of one file, and does so after about 50,000 chunks or 64 MiB. Within a page, a manifest that has been seen is not unpacked again, and a hash is given once. Stores that hold such versions need nothing done.

**Cost.** Each manifest is hashed once in each census. Not measured.
