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
