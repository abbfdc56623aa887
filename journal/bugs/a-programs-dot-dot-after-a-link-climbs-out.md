# A program's own `..` after a committed link climbs out of the mount

- **Class:** security
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheTreeDoesNotLeadOutOfTheMount` in `cmd/mews`, and `TestAProgramDoesNotClimbOutFromWhereALinkHasLed`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a program enters or resolves a committed link to a shallow directory, and later goes up by two or more `..`, as in `cd d/sub/out; cp x ../../y`, it can reach a path outside the mount. So can a single such path, in a program that mews may not inspect. Where other committers are not trusted, run agents in a sandbox that can write only the mount.

**How it showed.** With `out -> ..` committed at the top of a project, `echo x >out/../planted` wrote beside the mount point, where the run's `PATH`
begins. So did `d/sub/out/../../planted`, with `out -> ../..`.

**Cause.** The kernel resolves `..` by itself, from where the link has led. The mount judged only the link.

**Fix.** A link of the tree that ends at the top of the mount is refused, which closes paths with one `..`. And while a program waits for any other, the
mount reads the path from its system call, and refuses the link if the rest of that path climbs out. That takes the right to trace the program.

What is left cannot be told. `cd d/sub/out; make` and `cd d/sub/out; cp x ../../y` ask the mount for the same up to the `cd`, and the kernel then leaves
the mount without another request. To refuse both is to refuse entering any link to a shallower directory, and workspaces are made of those. Empty
directories above the mount point would raise the number of `..` that it takes under `mews run`, but set no end to it, and `mews mount` does not choose its place. That has not been tried.

**Cost.** In a project that was imported at the very top of the tree, a link to its root needs `--unsafe-links`. Each time that a link of the tree is
followed, the mount reads two files of `/proc`; not measured.
