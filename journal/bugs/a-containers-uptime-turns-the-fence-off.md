# A container's own uptime turns the fence off

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTicksDoNotGoByAContainersUptime` in `internal/access/mount`
- **Format or protocol:** unchanged

**How it showed.** With another file mounted over `/proc/uptime`, as lxcfs does, every program seemed to have started in the future, so none fell within a fence.

**Cause.** The present came from `/proc/uptime`, and the starts of processes from the kernel's own clock.

**Fix.** Both now go by that clock.

**Cost.** None.
