# A conflict is cleared in one place

**The problem.** After a `retry`, any read of a conflicted path cleared its conflict, and took back the transaction's own
change there. But mews reads for its own ends all the time: to tell a file from a directory, to find ignore rules, to answer the
kernel. Each caller had to guard against that, and each review found another that did not. In an outside check, 13 of 20 commands
that show nothing let stale work land, among them `ls FILE`, `du` and an MCP error.

## Options

| | For | Against |
|---|---|---|
| Guard each caller, as before | No change to the SDK | A forgotten caller overwrites. We had five kinds of guard, and still missed 13 commands |
| Reads clear nothing, but still take back our change | A blind write stays possible | Changes go on resting on two snapshots, which was half of the 383 lines of `dispute.go` |
| **Retry sets the change aside at once; one call, `Given`, clears** | A forgotten caller aborts. Reads change nothing. Every staged change rests on one snapshot | A blind write must be refused, and a Go caller has one more call to make |

The third has one invariant: *a path with an open conflict shows the snapshot*. It holds because every change passes through
`Draft.Plan`, which refuses one that would cover such a path. So `Given` need not ask what a read really showed.

## The mount clears nothing

We weighed three rules for a program that reads a whole file in a mount. "Any such read clears" lets `wc` or `grep -q` clear.
"Only `cat` clears" lets a Makefile's `$(shell cat VERSION)` clear what the agent had read itself. The mount cannot see where
the bytes go, so it clears nothing, and the agent runs `mews retry --show`.

## What we got wrong on the way

- Once a change is set aside it is no longer validated. After a second retry, making it again would have overwritten whatever had
  landed there in between. So a retry also checks the paths that are set aside.
- Opening a file with `>>` stages an empty append, which counted as writing it again. It no longer does.
- Dropping another's path can take with it our changes at other paths, which could not stand alone. The random test
  found that this was silent. `drop` now names each.
- A file that was both renamed and edited is staged as a removal and a write, and only one of them was set aside. To drop the
  write then deleted the file. The write now remembers its source. An empty directory from `mkdir -p` was not set aside at all.
- `export MEWS_TXN=$(mews retry)` left the variable empty when the retry failed, and the next `put` landed at once. To refuse an
  empty `MEWS_TXN` would break the usual way to step outside a transaction, so `retry` and `begin` print something even when they fail.
- "No such file" is an error, and an error gives nothing. So the only ways past a deletion are `retry --show` and `drop`.
