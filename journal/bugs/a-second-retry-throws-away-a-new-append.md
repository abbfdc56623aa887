# A second retry throws away an append that was made since the first

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestASecondRetryKeepsAnAppendThatWasMadeSinceTheFirst` in `client`
- **Format or protocol:** unchanged

**How it showed.** Two swaps were set aside. The task made one again, and appended a note. It lost that swap too, retried, made both swaps, and landed without the note.

**Cause.** It came of counting patches. Some could now be staged beside those that were still set aside, and a retry kept only the older ones.

**Fix.** What the later try had besides is set aside with them. The history checker demands the same.

**Cost.** None.
