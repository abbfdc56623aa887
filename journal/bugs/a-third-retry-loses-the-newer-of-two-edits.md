# A third retry loses the newer of two edits to a file

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestScripts/set-aside` in `client`
- **Format or protocol:** unchanged

**How it showed.** An edit of `d/b` was set aside. The task renamed `d` to `r`, and wrote `r/b`. Two more retries followed, the first over `d/a` and the second over `d/b`. Then `mews diff` had only the first edit.

**Cause.** The second edit returned to `d/b`, where the first was still set aside. Only one change can be set aside at a path, and the older one stays.

**Fix.** An edit does not return to a name at which another change is staged or set aside. It is set aside under its new name.

**Cost.** That edit has to be made again.
