# `--verify` keeps a product whose sources were searched for, came through git, or were missed

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAProductRestsOnWhatWasSearchedForOrMissed` in `cmd/mews`
- **Format or protocol:** a layer's index has more fields. An older one is still read, and lacks these sources until its products are made again.

**How it showed.** A task ran `find src -name '*.py' | xargs cat > all.py`, and another added a broken `src/b.py`. The next task passed
`--verify 'python3 all.py'`, and landed. So it did after `rg`, `grep -r`, `git ls-files`, `git show` and `mews cat`, with a first subdirectory, and with a name that had been missed.

**Cause.** [A product's sources](verify-passes-on-stale-products.md) were only the files that were opened and the listings that were read. A search is shown just its
results, git and `mews` are answered over the control channel, and a lookup that failed was not noted.

**Fix.** What is asked of the transaction for a builder is kept with a sum of its answer, and asked again before a verification. The kernel caches a miss for all
programs, so a product rests on every name missed before it was written, unless a script that missed it went on to make it. A listing also minds a new
directory that has the kind of file that was read, and any new name if every kind was read. The test showed two more faults. What a program read after its last write did not count, so
sources are now noted at the close too. And a product was withheld for no cause if it had read an empty file that the task had just made.

**Cost.** Before a verification, those searches and lookups are made again, and if the product is used, the commit relies on them. A product is withheld when a name
comes that only another program had missed. Not measured.
