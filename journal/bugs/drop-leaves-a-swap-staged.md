# `drop` leaves a swap staged, and it lands

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestScripts/drop` in `client`
- **Format or protocol:** unchanged

**How it showed.** An agent read a board, swapped a row, met a conflict over the read, and dropped the path. The swap still landed, and the read
behind it was no longer checked.

**Cause.** A conflict over a read sets no patch aside, and `drop` stopped once it had closed a conflict.

**Fix.** The same edit unstages the path's swaps and appends, and the command says so.

The checker of histories had taken the old behaviour for granted, and raised false alarms in the simulation. It now demands that a patch shows until
it is dropped, and neither shows nor lands afterwards.

**Cost.** None.
