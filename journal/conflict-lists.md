# How long a list of conflicts can be

A conflict was a pair: a path that changed, and a dependency that it broke. An agent that had run 200 globs,
and was then overtaken by a rename of 50,000 files, had ten million. Asking for them killed three nodes of three.

Three ways out were weighed, on paper only.

- **Each path once, and each dependency once.** This is unsound. A search would be named by one file, and that
  file's diff would clear it, although other files had changed its result too.
- **A bit for each pair.** This is exact and small, but validation still tries every search on every file.
- **Exact pairs up to a bound, and a summary beyond it.** We chose this. Ordinary conflicts are as they were. After 256
  repeats, a shard stops trying a file that is already named against searches that are already broken. The summary clears
  as a whole: by all its searches, or by all its diffs. So it can ask for more than was needed, and never for less.

A search that no changed file affects must still be tried on each of them.

The number of paths has no bound either, so replies are pages in key order, all at one timestamp. The servers keep nothing
between pages, and so the client sends its reads again for each. The client holds the whole list.
A page ends at a key that the transaction relies on. It once ended at any changed key, which told a client a name outside its grant.

While doing this we found that a search's conflict named the last commit that altered the result. The diff that clears it
starts at that commit, and so left out earlier ones. It now names the first.

## Deep paths

A path of 4,096 bytes can imply 2,047 missing parents, whose paths come to 4 MiB. So 180 KiB of request was 180 MiB of keys,
within the limit on entries. The planner now counts the bytes of paths as it expands a commit, and stops at 64 MiB. That
leaves room to rename 100,000 entries with paths of 330 bytes. What a request expands to is charged to its caller's memory.

At first it counted every parent that it looked for, and so refused 1,060 new files in deep directories that all existed.
Only the missing ones count.

## Figures

On three nodes, the commit after 200 globs names its 50,000 paths in 4 s, the retry takes 3 s, and no node passes 372 MiB.
Eight commits of a million reads at once peak at 809 MiB. Three commits in a row just under the limit on paths peak at 901 MiB.
