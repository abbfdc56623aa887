# A second retry of large patches leaves a journal that cannot be read

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the count of patches after a rename
- **Test:** `TestASecondRetryOwesTheAppendsOfBothTries` in `client`
- **Format or protocol:** an older version takes such a journal for corrupt

**How it showed.** Swaps and an append of 2 MiB were set aside. The task appended as much again, lost again, and retried. No process could then load the transaction.

**Cause.** It came with keeping the patches of both tries. Together they can pass the limit for one commit, and a journal with such a list was taken for corrupt.

**Fix.** That limit holds only for what is staged.

**Cost.** None.
