# One listener stops `Outcome` and `Watch` for everyone

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestComparingSwapsWithLandingsTakesBoundedEffort` in `internal/service/notice`
- **Format or protocol:** unchanged

**How it showed.** A narrow token listened with 33,000 swaps on a file of its own, and appended to it 20 times a second. Others' calls of `Outcome` and `Watch` got no answer.

**Cause.** The relay compared each swap with each landing, with a fresh budget for every pair, while it held the lock that those calls need.

**Fix.** One budget covers a listener, and another all the listeners of an identity from one bulletin to the next. Past either, a listener that minds a path in the news is told to check, which is always safe.

**Cost.** An identity with very many swaps on a busy file makes some checks that it did not need. Not measured.
