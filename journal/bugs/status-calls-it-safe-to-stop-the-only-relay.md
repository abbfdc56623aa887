# `mews status --wait` calls it safe to stop the only way round a cut link

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestItIsNotSafeToStopTheOnlyWayRoundACutLink` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The link between two of three nodes was cut, and went through the third. `--wait` passed, and a rolling restart stopped all commits while the third was down.

**Cause.** It did not look at the cut links.

**Fix.** It waits until each cut link that is relayed has two nodes that reach both its ends.

**Cost.** In a cluster of three, a rolling restart waits for the link to be mended.
