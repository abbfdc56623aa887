# A mount's memory grows with the square of the names that are missed and then made

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestProductsShareTheNamesThatWereMissed` in `internal/access/mount`
- **Format or protocol:** unchanged

**How it showed.** A script looked for 3,000 outputs, and then made each, with an ignored file beside it. The mount took 0.86 GB, and 3 GB for twice as many.

**Cause.** [Noting missed names](verify-keeps-a-product-whose-sources-were-searched-for.md) brought this. They were a list, of which each name that came had the rest copied, and each product kept its copy.

**Fix.** They are the leaves of a binary tree, and a change copies only the way to one leaf. That script takes 0.12 GB, against 0.11 GB without the first look.

**Cost.** None known.
