# A rename throws away an edit that was set aside

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestScripts/set-aside` in `client`
- **Format or protocol:** a transaction's journal has a new optional field, which older versions pass over; open transactions need nothing

**How it showed.** After a conflict over `f` and a retry, `mews mv f f.theirs` made the edit vanish from `mews diff`, and the commit landed without
it. An empty append or a `chmod` before a rename also passed for a rename with an edit.

**Cause.** Any change at the path counted as making the edit again, even the removal that a rename leaves at its source. And a put did not say whether
its content was only the snapshot's, written back.

**Fix.** What a rename leaves behind stands only for a removal, and a rename back to the same name for nothing. A put records that it is unedited,
which replaces the special case for `chmod`. The edit can be made again under the old name or the new.

**Cost.** None.
