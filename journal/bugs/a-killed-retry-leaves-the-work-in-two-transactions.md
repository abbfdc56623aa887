# A `retry` that is killed leaves the work in two transactions

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients and connectors
- **Test:** `TestARetryThatDiesAfterItsLinkLeavesTheWorkInOnePlace` in `client`
- **Format or protocol:** unchanged

**How it showed.** `mews retry` was killed just after it had made the link to the new ID. Both IDs then committed, and an append landed twice. Whatever follows the link, such as a resumed conversation, also missed what was later staged under the old ID.

**Cause.** The link and the end of the old journal are two writes, and some readers went by the one and some by the other.

**Fix.** The link alone decides. Whoever locks a journal that has one ends that journal. The successor's commit leaves the link for as long as the old journal is there. A retry that dies before the link leaves a journal that nothing leads to.

**Cost.** One `lstat` each time that a journal is locked. Not measured.
