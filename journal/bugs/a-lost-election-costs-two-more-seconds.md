# After a lost election a shard waits one to two seconds more

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestALostElectionIsSoonHeldAgain` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** In 2 of 1,200 simulated runs, a client went more than 3 s without a commit while a link was cut.

**Cause.** The followers took a closed connection for the leader's death. One began a new term, and then the other heard the leader again and gave no vote.
Voters took quick turns to stand only in the term in which the leader was lost, so now all waited out Raft's own timeout.

**Fix.** The turns go on in later terms, after 0.3 s without a leader. That wait doubles with each lost term, so that slow disks still finish an election.

**Cost.** Where a sync takes longer than 0.3 s, an election may take a term or two more. Not measured.
