# A web page whose name points at 127.0.0.1 reaches an open node

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnOpenNodeRefusesAPageWhoseNamePointsAtIt` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A commit whose `Host` and `Origin` were both a foreign name landed. A browser sends that once a page's name has been made to resolve to the node.

**Cause.** The node only compared the two headers with each other.

**Fix.** An open node serves HTTP only under an IP address, `localhost` or the host of its `--addr`. With `--insecure` it cannot know its names, so under any other it refuses only requests with an `Origin`. A page can then still fetch an insecure node's metrics and profiles, but make no call.

**Cost.** A browser cannot use the console of an open node under an alias.
