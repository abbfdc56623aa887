# A stop commits in the middle of a job

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestProgramsLeftRunning` in `internal/verify/agents`, and `TestASlowJobIsNotTakenForAServer`, `TestAJobThatComputesIsNotTakenForAServer` and, expected to fail, `TestAJobThatWaitsIsNotTakenForAServer` in `internal/access/repair`
- **Format or protocol:** unchanged
- **Known issue:** If a model stops while a job that it started with `&` has changed nothing and is waiting, as for a download, the job is taken for a server and the work lands without it. Have the model wait for its jobs.

**How it showed.** A command that wrote 100 files outlived its call, the model stopped, and the first few landed.

**Cause.** The wait for programs that were left running came only after the agent's exit, and the commit came before that.

**Fix.** The mount notes which programs have changed the tree, and which started those. A stop gives them three seconds. If one is still changing the tree the model is kept going, and nothing lands at the exit either. If one is quiet, the model is told of it once. So it is of one that has changed nothing, but is hardly ever idle in those seconds.

**Cost.** A stop takes three seconds longer while a server is running, and one more turn if that server has written in the tree or is busy. A job that has written nothing and is idle is still taken for a server, and so is one that stays quiet while the model, once told, stops again. Nothing tells those from an idle server, and to ask the model about every program would cost each task that leaves a server a turn.
