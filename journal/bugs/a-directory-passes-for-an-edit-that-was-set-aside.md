# A directory passes for an edit that was set aside

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestScripts/set-aside` in `client`
- **Format or protocol:** unchanged

**How it showed.** An edit of the file `util` was set aside. The task moved the other's version to `util/main`, by way of another name. The edit left `mews diff`, and the commit landed without it.

**Cause.** Anything new at the path stood for the edit, even a parent that was made on the way.

**Fix.** A directory never stands for something that was written, and a link only for a link.

**Cost.** A task that means to put one in the place of its edit has to drop the path too.
