# `mews chaos --secure` cannot declare a node lost, and reports a stall

- **Class:** other promise
- **Status:** fixed
- **Found by:** `mews chaos`
- **Test:** `TestANodeOfASecuredClusterIsDeclaredLostWithoutAMajority` in `internal/verify/chaos`
- **Format or protocol:** unchanged

**How it showed.** With seed 20003 on three secured nodes, one was destroyed while another rebooted. The run failed, as the first had not been declared lost two minutes later.

**Cause.** The cluster was right to refuse. [Without a majority that now takes the key](a-cut-off-node-honours-a-new-token-that-was-revoked.md), and the run's operator still had only a token.

**Fix.** It uses the key, as the operations guide says. No limit, timing or fault has changed.

**Cost.** None.
