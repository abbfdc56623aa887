# One slow check with a far deadline blocks all large commits

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestALargeRequestThatRunsOnMakesWayOnlyForAnotherIdentity` and `TestAGateThatWasFilledOnAQuietNodeStillLetsOthersIn` in `internal/service/admission`
- **Format or protocol:** unchanged

**How it showed.** A check padded to 9 MiB, with a slow search and a deadline of 99 hours, kept another identity's commit of 98,000 files waiting for as long as it ran.

**Cause.** A large request keeps its turn until it is answered, and a client could choose any deadline. The other gates could be filled in the same way while a node was quiet.

**Fix.** No client's call outlasts `api.LongestCall`. A large request that has had a turn in proportion to its elements and bytes is ended, and named, once another identity needs its room. At the gates for commits and bulk work, what one identity holds beyond half no longer counts against the others. At first only elements counted, so an honest commit of 200 MiB in a few thousand files had 16 s (`TestTheTurnOfARequestGrowsWithItsBytes`).

**Cost.** An honest large commit that is slow can be cut off and sent again. Those two gates can run half as much again as their capacity. Not measured.
