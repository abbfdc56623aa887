# `mews dev --secure` shows a join token to every user of the machine

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestALocalClusterPutsNoTokenOnACommandLine` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Any user could read a join token in the list of processes, and with it fetch the authority's key.

**Cause.** Dev passed the token to each node as a flag.

**Fix.** Dev makes no join token. Its nodes get `--authority-from`, and copy the key from the cluster's directory, which also brings back one whose own directory has been emptied. The README's example gives the token in the environment.

**Cost.** One more flag.
