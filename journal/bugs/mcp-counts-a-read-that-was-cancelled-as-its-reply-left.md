# MCP counts a read that was cancelled as its reply left

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACancellationMayCrossItsAnswer` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client gave up on a read just as the reply arrived. Its next `write_file` undid the commit that only that reply had shown.

**Cause.** An answer counted as given once it was written, so the cancellation found nothing to take back.

**Fix.** An answer counts when a call that arrived after it is let in, since any cancellation comes before that call. For other programs in the same
transaction, it also counts at the end of the input, or after half a second of quiet. A cancellation that is later still is missed.

**Cost.** Another program in the transaction may find a conflict still open for up to half a second after a tool has shown it.
