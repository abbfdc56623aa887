# A fork of a Codex conversation passes for a new one

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing [rewinds](a-rewound-conversation-overwrites-anothers-commit.md)
- **Test:** `TestAForkOfCodexIsNotTakenForANewConversation` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** `codex exec fork` started with no word from mews, and none of its model's earlier reads were relied on.

**Cause.** A conversation was taken to have a past only if its rollout had an answer. A fork's rollout only names the one that it goes on from.

**Fix.** Such a name counts as a past.

**Cost.** A fork needs `--resume-anyway`, as the guide already said.
