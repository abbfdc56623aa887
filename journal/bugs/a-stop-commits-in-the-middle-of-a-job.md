# A stop commits in the middle of a job

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestProgramsLeftRunning` in `internal/verify/agents`, and `TestASlowJobIsNotTakenForAServer`, `TestAJobThatComputesIsNotTakenForAServer`, `TestAJobThatWaitsIsNotTakenForAServer` and `TestAnIdleServerCostsNoTurn` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** A command that wrote 100 files outlived its call, the model stopped, and the first few landed. After a first fix, the work still landed without a job that had written nothing and was waiting.

**Cause.** The wait for programs that were left running came only after the agent's exit, and the commit came before that. Then anything idle was taken for a server.

**Fix.** The mount notes which programs have changed the tree, and which started those. A stop gives them three seconds. If one is still changing the tree the model is kept going, and nothing lands at the exit either. If one is quiet, the model is told of it once. So it is of any other that [shows no sign of being a server](a-detached-job-is-taken-for-a-daemon.md). A job that does show one is the known issue of that page. A model that has been told, and stops again, has said that the program is a server.

**Cost.** A stop takes three seconds longer while a server is running. It takes one more turn if that server has written in the tree, is busy, or neither listens on a socket nor watches the tree.
