# What a review of repair in place found

**Problem.** A mount now outlives its transaction, and mews clears some conflicts by itself. Either could give a wrong answer in silence.

**Random programs found nothing.** `TestAMountIsRepairedInPlace` ran about 17,000 steps and 1,900 notices with no difference from a plain
directory, and fails at once if a take-back tells the kernel nothing. Every fault came from reading the code, and each needed something
that outlasts a tool call: a working directory, a descriptor, a running program, or the name under which a read was credited.

| Found | Choice |
|---|---|
| `--verify 'cat g'` excused what any `cat g` had read, and stale work landed | Its runs have a credit of their own. A call of the model's still counts if it is the same command in the same directory, which saves a turn for each change that only the tests read |
| After a commit, what the agent had written or renamed had no reader, so the next one passed for the only one | A read that starts with no known command stays so |
| A program that was left running wrote after `--verify` had looked, and that landed | It is fenced until the commit. Running `--verify` again instead would never end beside a steady writer |
| A retry orphaned a directory that was still there, and files made under one that was not went nowhere | The first keeps its node, and its children are judged one by one. The kernel's cached absences must then be named, so each directory lists them. The second refuses |
| `--retries` started an agent again after its first commit had landed | It does not |
| A subagent's `mews cat` cleared the main conversation's conflict | It clears nothing |

**Left as it was then**, and [since fixed](bugs/a-model-is-not-told-of-a-directory-that-verify-entered-first.md). The kernel keeps a directory's name between calls, since to drop it would break `getcwd` in there. So only the first
command to look one up is credited. If that was `--verify`, a later bare `test -d` is not told when the directory goes.
