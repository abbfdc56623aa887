# A founder that has been moved calls itself down

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAMovedFounderDoesNotCallItselfDown` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A lone founder was moved to a new address, and waited to be confirmed. Its own `mews status` showed it as down, and did not name the command.

**Cause.** It called itself at the address in the map, which cannot change until it serves.

**Fix.** It calls itself where it was started.

**Cost.** None.
