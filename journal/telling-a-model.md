# Telling a model that its transaction is doomed

A model hears nothing between tool calls, and each call costs it seconds. The notice stream is cheap, but it can be late or lost,
and its checks are at least 250 ms apart. With notice alone, the test in which a call comes straight after another's commit
fails: the result says nothing, and the model thinks on in vain.

**Chosen:** `mews mcp` sends a `Check` after every call in a transaction, and waits 2 s for it at most. Only one is under way
at a time. While there is no answer, the notice is what it goes by.

Reads through the TypeScript client, on three local nodes, 400 calls for each row:

| Reads in a transaction | | Call p50 | Nodes' CPU per call |
|---|---|---|---|
| 50 | notice alone | 18 ms | 4.0 ms |
| 50 | **a check each call** | 34 ms | 12.3 ms |
| 400 | notice alone | 21 ms | 3.7 ms |
| 400 | **a check each call** | 34 ms | 12.2 ms |

Each ran once, on a machine with two to four times as much to run as it had cores, and the CPU includes what idle nodes use. So
take only the ratio, and that roughly: a check doubles the time of a call, and triples its cost. We expected the cost to grow with
the reads, and up to 400 it did not show. Nothing else was committing.

Lost time comes before CPU, and a model will not notice 15 ms. A fleet that is all on MCP, and short of CPU, should look here first.
