# As a container's first process, `mews run` cuts off a background job, and lands half

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAJobThatMewsHasAdoptedIsStillAJob` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With mews as process 1, `mews run -- sh -c '(echo >a; sleep 2; echo >b) &'` exited with 0 at once, and landed `a` alone.

**Cause.** The search for what a command has left passed over the children of mews, which it took for the programs that mews runs. But process 1 is given
every orphan, and so is a subreaper.

**Fix.** Where mews adopts orphans, a child is its own only while Go holds a pidfd for it. On a kernel without those, no child is, which errs on the side of a refusal.

**Cost.** There, it looks through its descriptors for each child that it meets. Not measured. It does not reap the orphans, which last until it ends.
