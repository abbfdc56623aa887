# Prometheus rules for what needs a person. A node that restarts, or whose replicas are
# rebuilt elsewhere, needs nobody, so none of these fires for that alone.
#
# They expect one cluster, scraped as the job "mews". The mews_cluster_* series come only
# from the node that leads the system shard, and move with it: hence max().
groups:
  - name: mews
    rules:
      - alert: MewsHasNoLeader
        expr: absent(mews_cluster_shards)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node that can be scraped leads the system shard, so most likely nothing can begin or commit.
          action: Run mews status, and bring back the nodes that are down.

      - alert: MewsShardsUnavailable
        expr: max(mews_cluster_shards_unavailable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no majority, so their files cannot be read or changed."
          action: Run mews status, and do as it says.

      - alert: MewsReplicasAwaitPeers
        expr: mews_replicas_awaiting_peers > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has rebooted, and cannot take part until it hears from a node that is down."
          action: mews status names that node. Bring it back, or if its disk is gone for good, run mews node lost.

      - alert: MewsShardsUnderReplicated
        expr: max(mews_cluster_shards_under_replicated) > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards are short of a replica, long after repair should have begun."
          action: If the number is not falling, start a node in the zone that mews status names.

      - alert: MewsNodeDown
        expr: max(mews_cluster_nodes_down) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are down."
          action: Bring them back, or take them out with mews node remove.

      - alert: MewsDiskAlmostFull
        expr: mews_disk_free_bytes < 3 * mews_disk_reserve_bytes or mews_disk_free_bytes / mews_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk space."
          action: Make room, or add a node in its zone.

      - alert: MewsDiskFull
        expr: mews_disk_free_bytes < mews_disk_reserve_bytes or mews_standing_aside == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Its shards refuse new content, or go on with one replica fewer."
          action: Make room, add a node in its zone, or delete files. It recovers by itself once there is room.

      - alert: MewsDiskSlow
        expr: histogram_quantile(0.99, rate(mews_sync_seconds_bucket[5m])) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One sync in a hundred on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          action: Check the disk. To replace it, first run mews node drain.

      - alert: MewsCompactionBehind
        expr: mews_store_sublevels > 12
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is written to faster than it can compact."
          action: Unless an import is running, give it a faster disk, or add nodes.

      - alert: MewsCollectionBehind
        expr: mews_collection_lag_seconds > 1800
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not cleared expired versions for {{ $value | humanizeDuration }}, so its disk will fill."
          action: Start it with --log-level debug, and look for "left for the next round".

      - alert: MewsOverloaded
        expr: sum(rate(mews_refusals_total[5m])) / sum(rate(mews_calls_total[5m])) > 0.01
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls are refused for overload."
          action: Add nodes, or run fewer agents.

      - alert: MewsIdentityOverLimit
        expr: sum by (identity, limit) (rate(mews_limited_total[5m])) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.identity }} keeps meeting the limit on {{ $labels.limit }}."
          action: See Limits in docs/operations.md. If the agent has gone wrong, take its tokens back with mews token revoke.

      - alert: MewsAgentsLosingTime
        expr: sum(rate(mews_agent_seconds_total{fate="lost"}[30m])) / sum(rate(mews_agent_seconds_total[30m])) > 0.2
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of agents' time goes to transactions that abort."
          action: mews hot names the paths to blame, and what to do about each.

      - alert: MewsInternalErrors
        expr: sum by (instance) (increase(mews_calls_total{outcome=~"internal|corrupt"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has met a bug, or damaged data."
          action: Look for ERROR in its log.
