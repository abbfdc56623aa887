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

**Not solved.** Codex records the verdict of the user's stop hooks only once all have ended, ours too, so the commit cannot wait for it.
And a script may run a command again without printing its output, which counts as if it had.
