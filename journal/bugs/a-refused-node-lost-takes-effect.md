# A `mews node lost` that is refused takes effect

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestANodeThatMayBeCutOffDeclaresNoOtherLost` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** One node of three was cut off, and showed the others as down. `mews node lost` of one of them asked that node first, timed out, asked another, and was refused: the node is up. When the network healed, the healthy node stopped for good as lost. Two such refusals stopped a sound cluster.

**Cause.** The asked node went by its own probe, and stored the mark before it asked the system shard, which may be waiting for the lost node. Marks spread, and are never taken back.

**Fix.** It marks nothing unless most of the system shard's voters answer it, whether or not they can serve. Without them the command could never have succeeded.
That left [the case of a system shard that answers but cannot serve](node-lost-fails-but-takes-effect-after-a-power-cut.md).
A network that changes during the call can still make it fail after the mark is stored. The node was then out of reach of that majority when the operator gave the word.

**Cost.** One more round of calls, beside the probe. While most of the system shard is down, no node can be declared lost ahead of its return.
