# A conversation that is rewound overwrites another's commit unseen

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestAConversationThatIsRewound` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A model read a file. Another agent changed it, and the model was told at the next prompt. The user then took that prompt back, as with `/rewind`.
The model rewrote the file from its old text, and that landed with exit 0, on all four agents.

**Cause.** A conflict that had been heard stayed cleared, although the notice had left the conversation.

**Fix.** A conversation goes on only while it still has the last notice that it was given. Otherwise it is stopped like a fork, unless the user gives `--resume-anyway`.
Claude Code's transcript, Codex's rollouts and the IDs of opencode's messages each show a rewind, even one that was made outside mews. Gemini CLI is watched as it replaces its history,
which also catches `/chat resume`. It at first told mews of that in the background, and on a busy machine the test left before mews knew; now it waits.
Each prompt repeats what is left to do, so whatever clears a conflict has a notice in the same stretch.

A tester who tried to break that fix found three ways round it, now closed:

- A summary straight after the rewind hid it (`TestARewindIsNoticedBehindASummary`). Claude Code's summary names its parent in another field, and opencode is now asked for its stored messages.
- Gemini's saved chat passed if it had made no other call than the present one (`TestAChatThatGeminiHasSavedIsAFork`). Any saved chat now counts as a fork.
- Claude Code put its own old copies of files back, and those landed when the user left (`TestFilesThatClaudePutsBack`). Once a conversation has had a notice, a file
  that the agent itself replaces outside any call refuses the commit, until `mews drop` accepts it. A second tester found that this took a user's own hook for the agent
  (`TestAUsersHookIsNotTakenForClaudePuttingFilesBack`), and missed a file that was put back after Esc, or under `.claude`. It now goes by the agent's process, and by the calls that have ended. Those two were tried only at a terminal.

To tell the dropped notices again would have spared the user a restart. But a conflict may have been cleared by a command's output, which mews does not have.

**Cost.** A rewind past any notice needs `--resume-anyway`, even if that told only of a failed `--verify`. Claude Code's model is asked once before mews can tell.
