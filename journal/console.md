# A console with no server of its own

**The problem.** An operator wants the fleet's state at a glance. But agents choose the names, contents and messages that such a page
shows, and the browser that shows them may hold an admin's token.

**Chosen: static files, which every node serves, and the public JSON API.** The page calls that with the viewer's token, so it can see
nothing that the viewer could not, and has no access rules of its own to get wrong. There is no build step, and the one library,
for diffs, is kept in the tree, so it needs no other network. No other design was built or measured.

- **A string only ever becomes a text node.** Should that slip, the page's security policy has the browser refuse to parse
  a string as markup, or to run any other script. A test drives Chromium with hostile names and contents.
- **The token is in `sessionStorage`.** Unlike a cookie, that is never sent with another site's request.
- **It changes nothing.** In particular it never calls `Outcome`, which aborts an undecided transaction.
- **It rests for at least as long as its last call took**, and asks nothing for what is out of sight, so it adds little to a cluster that is struggling.

**What it costs.** Nodes give only running totals, from which the page works out its plots. So those start empty in each tab, and cover
two minutes. For more there are the Prometheus metrics. And each refresh of the plots has one node ask all the others.
