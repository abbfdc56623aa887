# With `--replicas 5`, the loss of one zone stops a cluster that status calls healthy

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestFiveReplicasWaitForRoomForFive` and `TestAShardThatIsLeftWithFourVotersGoesBackToThree` in `internal/service/placement`
- **Format or protocol:** unchanged; shards that have four voters in three zones go down to three by themselves

**How it showed.** On four nodes, or in zones of three, one and one, nothing committed once the largest zone was down. The system shard was in the same state if
its growth to five voters stopped at four.

**Cause.** Each shard was given as many voters as there was room for. With four, one zone has half.

**Fix.** A shard has three voters until there is room for five, and status says so. One that is left with four, and can get no fifth, goes back to one in each
zone.

**Cost.** Such a cluster keeps three copies, where it kept four.
