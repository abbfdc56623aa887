# Hooks, and knowing that the model has heard

A conflict may be cleared only when the model has been given the change. A hook can print a diff, but that is three steps short:
it may be killed before it exits, the harness may cut its text, and the conversation may be summarised before the next request.
All of this was measured on Claude Code 2.1.358, with a model that logged each request, a hook that logged each event, and `strace`.

## What counts as evidence

| Option | Why not |
|---|---|
| The hook has printed it | Of 10,100 characters the model got the first 2 KB and a file's name. Of 9,990 it got all. The hook is told of neither |
| The next hook has run | That is just as true when the last one was killed |
| The model repeats a mark | It costs a call for each notice, and a real model may forget |
| A proxy in front of the model | Exact, but mews would hold the user's key and every byte of the conversation |
| **The harness's transcript** | Chosen: a row that has the whole text as it was attached, then a row from the model, with no summary between |

The transcript lags by up to 100 ms, and the hook for the model's next call often comes first. That call may be the very rewrite that the
notice asked for, so it waits for the rows. A notice that was lost costs five seconds there, and is then sent again.

Claude Code escapes `<system-reminder>` in the text that it sends. So the comparison is with the attachment, which is after the cut and
before the escaping. Otherwise a diff with that tag in it could never be heard.

With `-every-hook`, each of the first eight hooks after a change is killed at each of four moments, alone and with all that follow.
In none of those 64 conversations did unseen work land.

## Which events

`PostToolBatch` comes once all the calls of a turn have ended, the denied ones too, which have no event of their own. News given
there is never followed by a call that was decided without it. Calls start while the answer is still streaming, so no count of
running calls could have told where a batch ends.

At the stop, `"decision": "block"` shows the model the text twice, and the hook's command line with it. `additionalContext` keeps it
going too, and shows the text once. Claude Code lets go after eight such stops in a row, and counts afresh after any call, so its limit was left alone.

A stop is not always the end. With a background command or subagent, Claude Code runs the stop hooks, waits, and wakes the model.
And the user's own stop hooks run alongside ours: a formatter may be halfway through a file, or a check about to refuse. Their
verdict is in no event, but it reaches the transcript while ours is still running. So ours waits for their processes and then 150 ms,
and looks. On a machine so busy that the row is later than that, refused work lands, and its mending follows as a second commit.

## How the hook gets in

`--settings` is the user's to give, so ours would have had to be merged with theirs. `--plugin-dir` may be repeated, and has no bearing on trust.
Where a harness takes hooks from the environment, an agent started by a tool call inherits ours, and its stop would commit the task. So only
the process that ran the first hook is answered. This guards against accidents. A model that sets out to forge its transcript can.

## Scans

At its start Claude Code runs `rg --files --hidden` on the project, lists the top directory and stats each file in it. We expected
indexing, and it is telemetry: `DISABLE_TELEMETRY=1` stops all of it. But that also turns off feature flags, and the system prompt
changed by two paragraphs, so mews does not set it. The `rg` is told apart by its arguments and its parent, and shown an empty directory.
The rest is done by the threads that also serve `Read`, and stays relied on. A start in a tree of 311,000 files relies on 11 paths
and one listing, and a conversation of one turn took 1.2 s beside 0.3 s in an empty directory, on a machine with four times as much to run as it had cores.

Two things were found only by running it. Once there was a git, a question about `.claude/settings.local.json` in any case of letters
walked the whole tree; such a pathspec now lists only where it leads. And Claude Code stats the files beside any script that it is to run,
so the first notices asked the model to "run `claude` again". Now only the model's own calls are asked for.

## Codex

Measured on 0.177.4, in the same way.

**Getting in.** `--dangerously-bypass-hook-trust` also runs a hook committed to a trusted project, and a test shows it. A second
`CODEX_HOME` would have split the user's sessions and login in two. But the command line is a layer of configuration, each layer's hooks
run, and that layer may hold the hashes of reviewed hooks. So mews passes its hook and that hook's hash.

**The model's name decides the tools.** With a made-up name, Codex offers `exec_command` and the rest one by one. Thirteen of the fourteen
models that it ships with get one tool instead, `exec`, whose JavaScript calls the others. Hooks fire for the inner calls, under IDs that the
model never sees. A test with a made-up name would have tested what almost nobody runs, so the tests leave the choice to Codex.

**Evidence.** There is no event for the end of a batch, so news follows any call that leaves none running, and another call of the same
answer may come after it. The transcript settles that exactly: it numbers each item, and gives with each answer the last number that its
request held. It is written before each hook, so nothing waits. A stop hook's text is escaped as XML there, and loses its middle past
2,500 tokens. The request for a summary has the notice, but does not count, so a notice that the summary replaced is sent again.

**Calls with no end.** A patch that fails, or a command that is denied, has no hook after it. Nor has a command that outlives its call,
as any does after 30 s, unless the model polls it. The transcript lists those that still run, so a new answer with none running ends
all calls. While one from before a notice runs, the notice is not yet heard, or that command's writes would pass for the repair.

**Wrong guesses.**

- That the same text is the same command. Codex passes the directory apart from it, and leaves it out of the hook's event. `tail limit.txt` in
  another directory cleared a conflict that the model had not seen. Now it must run again in each directory where it has run.
- That the sandbox only reads. It makes `.agents`, `.aws` and `.codex` to mount over, and leaves them when a command is killed, so a task
  with a server running committed them. Removing them at the commit would have lifted the sandbox's protection, so they are local.
  The first version knew bubblewrap by its name, and missed the copy that Codex brings, which is started by a descriptor.
- That one failed patch on a busy machine was the mount's fault. Bubblewrap copies every mount, and fails if the directory of one is removed
  meanwhile: 13 starts of 500 beside a loop that did so, and none for a loop that only unmounted. Tests were removing their homes. They now
  have a mount namespace, and keep their homes to the end. The error of that one failure was not kept, so this is the likely cause, not a proven one.

**The user's stop hooks.** Codex records their verdict only once all have ended, ours too, so the commit cannot wait for it. For a user who has one, it is put off until the exit.

## Gemini CLI: a module, and not a hook

The plan was a hook in a settings file. Reading version 0.72.0 ruled that out, one part at a time.

| Need | What its hooks offer |
|---|---|
| To be added for one run | The system's settings can be named by a variable, but are skipped unless root owns them and every directory above. Another `GEMINI_CLI_HOME` would have to mirror the user's logins and sessions |
| A notice that arrives whole | `AfterTool` adds to a tool's result, so it is cut with a long one and lost with a failed one. `BeforeModel` changes one request, and not the history |
| To know whose call it is | An event has no ID for the call, and none for a subagent |
| A `glob` that does not crawl | It walks in the CLI's own process. A hook can change the pattern, but the result then quotes the new one |

So Node loads a module of ours first, which wraps seven methods of the classes that the core exports. The evidence is then the request itself,
as it leaves after compression and the user's hooks. The price is that these are not a promised interface. If one is gone, the module says so,
and the task still cannot land on an open conflict.

For `glob`, a child process walks a view that has only what the servers found, and the real tool runs with that walk in the place of four
functions of `fs`. If the child dies, the tool walks the mount, and relies on more. Showing the view to the CLI's own process was the first
idea, but a `list_directory` in the same turn would have seen it too. A test compares 29 calls with the same on a disk.

We guessed that the listing at the start was only a listing. It also asks of each of its 200 files whether that is a link, as `grep_search` does
of each match, and to the mount that is a read. The module gives the answer that the listing has already given.

## opencode: a plugin, and a second process at the stop

A plugin is awaited before each request, and may change its messages. A notice goes there as a message of its own, and counts as heard when
text or a tool call comes back for a request that held it. Stored through the API, it would have come after the answer that is being prepared, and cost a turn.

Nothing is awaited between the model's last word and the exit. The hook at the end of a text cannot know whether a call follows, so a
commit there could land half a task. A message that is added on the event for the end of a step races with the loop that looks for one. By
`dispose`, nothing prints the output or answers a request for permission. So the work lands after the exit, and if it cannot, the session is resumed.
That costs one more start of opencode, and no turn. The mount took the new process for one that a call had left running, and refused its writes, until it was told.

Three surprises. With any plugin at all, opencode first waits for npm to install its own package: 70 s with no registry in reach, and
nothing to speak of once npm is told not to retry. Its index of files is built by threads of its own unless `OPENCODE_DISABLE_FFF` is set, and then by an `rg` that
can be told apart. And Bun lists every directory above the one that it starts in, so each new project at the top of the tree was news to every agent.

Both CLIs search with `rg --json`, which prints byte offsets, so any edit of a file with a match was a conflict. Neither passes the offsets
on, so their own `rg` is taken for one that prints lines and their numbers.

With `-every-hook`, no unseen work landed in any of the 130 conversations of these two.

## What a review found

Two ways to land unseen work, each shown with the real CLIs. Running a call again stands in for a diff, and calls were told apart too
coarsely: the same command in another directory passed for it on all but Codex, and Gemini's and opencode's reads were named without their range of lines.
And Claude Code was known as "the child of `mews run`", which the verifying command also is, so its `git ls-files --recurse-submodules` was taken for a scan.

After a pause of three retention times, with a conflict, the first call read from a snapshot that had expired. Codex's sandbox then failed to
start, Codex exited with 1, and the work was discarded. Now a call that finds the snapshot overdue is preceded by the retry. To deny
the call would not do, since Codex has no hook after a denied call in which to give the news.

To have run a command again used to be forgotten at each retry, so in a busy tree a large diff might never be cleared. A conflict's timestamp
cannot say whether a run saw the latest change, since it names the first. So the mount's transactions note at which retry each path last changed.
