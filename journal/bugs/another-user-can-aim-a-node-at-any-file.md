# Another local user can have a node overwrite a file, or keep it from starting

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheWitnessIsOnlyWhereNobodyElseCanWrite` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A user made `/dev/shm/mews-0` before the node did, and put a link in it. The node wrote its count over the link's target. With the directory
closed, a node that was not root could not start. The count could be forged too.

**Cause.** The node trusted whatever it found in a place that all can write.

**Fix.** Unless that is a real directory, of this user's, which nobody else can write, the node warns and keeps no count.

**Cost.** Such a user can still make each restart wait for the node's peers.
