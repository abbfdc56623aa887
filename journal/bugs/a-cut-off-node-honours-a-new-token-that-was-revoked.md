# A node that is cut off honours a new token that has been revoked

- **Class:** security
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestANodeThatMissedARevocationRefusesEvenATokenJustMade`, `TestANodeInNoClusterTrustsOnlyTheTokenOfItsOwnFounding` and `TestNoTokenThatIsHandedOutStandsForTheKey` in `internal/service/guard`; `TestClusters/rescue` in `cmd/mews`
- **Format or protocol:** a grant has two new fields, and `mews init` keeps a file `founding` in its `--dir` while it waits; `mews init`, `node lost --dir` and `node confirm --dir` need nodes of their own version

**How it showed.** A token was made from the key and revoked while a node was down. That node came back alone, and gave the token the authority's key. So did a node that had the key and had not yet joined. Such a node also let a revoked admin's token, of any age, found a new cluster on it, with the same key and no revocations.

**Cause.** Operators must be able to mend a cluster that has no majority, so such a node took a token that had just been made as proof that its bearer had the key. See [the wider bug](a-revoked-founding-token-gets-the-key.md). But any token that is printed can leak and be revoked, and a node that has heard nothing cannot tell it from one that has not. No limit on its age helps.

**Fix.** The command proves that it has the key. With `--dir`, `mews init`, `node lost` and `node confirm` sign a token of a kind that is never printed or saved, and send it only over TLS to nodes, which have the key already. Without a current list of revocations, a node does what cannot be undone for that alone, and no clock comes into it. The first try left it at that, and broke the documented rescue: make a token with `--dir`, and run `node lost` with it. So such a token now names its directory, and the command takes the key from there if it can read it, which a thief cannot. That works for all the token's life. The founders' join token has to be printed, so only the node where `mews init` made it honours it unchecked, and only until the founding.

**Cost.** Without a majority, `node lost` and `node confirm` must run where a node's directory can be read; elsewhere, a token made with `--dir` serves only for `status`. A new node gets the key only once there is a majority, which it needs to join in any case. Founders must name the first node in `--join`. A secured cluster cannot be founded with a token alone.
