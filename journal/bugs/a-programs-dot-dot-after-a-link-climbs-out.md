# A program's own `..` after a committed link climbs out of the mount

- **Class:** security
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheTreeDoesNotLeadOutOfTheMount` in `cmd/mews`, and `TestAProgramsOwnPathDoesNotClimbOutAfterALink`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a program follows a committed link to a shallow directory with two or more `..` of its own, as in `d/sub/out/../../x`, it can reach a path outside the mount. Where other committers are not trusted, run agents in a sandbox that can write only the mount.

**How it showed.** With `out -> ..` committed at the top of a project, `echo x >out/../planted` wrote beside the mount point, where the run's `PATH`
begins.

**Cause.** The kernel resolves `..` by itself, from where the link has led. The mount judges only the link.

**Fix.** A link of the tree that ends at the top of the mount is refused, which closes paths with one `..`. To close them all, every link to a
shallower directory would have to be refused, and workspaces are made of those. Empty directories above the mount point would stop a few more for
`mews run`, but not for root or for `mews mount`; that was not tried.

**Cost.** In a project that was imported at the very top of the tree, a link to its root needs `--unsafe-links`.
