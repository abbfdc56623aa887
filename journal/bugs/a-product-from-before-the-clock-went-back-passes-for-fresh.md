# A product from before the clock went back passes for fresh

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestALayerIsNotTrustedOnceTheClockHasGoneBack` in `internal/access/layer`
- **Format or protocol:** A layer's index has one more field. Nothing need be done.

**How it showed.** A task built an ignored file, the machine's clock was put back by 50 minutes, and another commit changed the source. In the next task `make` took
the product for fresh, and the program was given what the old source had made. A recorded run in which clocks jump found it.

**Cause.** A changed file is given the time at which it came to the layer, which was now earlier than the product's.

**Fix.** A layer notes the latest time that its last mount saw, and is empty for a mount that starts before that. Within one task, a build meets such a jump as it would on a disk.

**Cost.** After the clock goes back, one task for each layer installs and builds again.
