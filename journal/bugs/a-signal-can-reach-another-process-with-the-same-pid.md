# A signal can reach another process with the same PID

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestARefusalStopsTheHarnessAndNoOtherWithItsPID` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** By reading. Once, on a machine whose PIDs came round every 15 seconds, a node under `mews chaos` died of a SIGKILL that no fault had sent. Who sent it is not known.

**Cause.** When `mews run` refuses a conversation, it sent the agent SIGTERM, waited for it to go, and then sent SIGKILL to its PID even if it had gone. That was the only signal by number in `mews` itself:
the rest go through `os.Process`, which on Linux holds the process and not its number. The tests of agents killed lists of PIDs and a group whose leader had been reaped, and some test scripts signalled a job that had ended.

**Fix.** The agent is known by its PID and the time at which it started, and is signalled through a handle that is taken before that is checked. The tests of agents do the same, and signal a group only while its leader
has yet to be reaped. The scripts that may outlive their job check first that it is still their child. Left as they are: scripts that signal a process which they have just seen alive.

**Cost.** None.
