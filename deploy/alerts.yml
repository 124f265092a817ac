# Prometheus alerting rules. See docs/monitoring.md, and alerts.test.yml for their tests.
# Scrape nodes under a job whose name begins with "inquest". With several clusters, give each a job of
# its own, or a `cluster` label.
groups:
  - name: inquest
    rules:
      - alert: InquestFleetDown
        # No other page can fire then. With a third of the nodes up, theirs say what is wrong.
        expr: >
          avg by (job, cluster) (up{job=~"inquest.*"} unless last_over_time(inquest_gateway_ready[1d])) < 1 / 3
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Most nodes of {{ $labels.job }} {{ $labels.cluster }} are down, or out of Prometheus's reach.

      - alert: InquestNoMetrics
        expr: absent(inquest_recording)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Prometheus has no metrics of any node, so no other alert can fire. Check the fleet, and the targets.

      - alert: InquestHorizonLag
        # The median, because any one node may be cut off or lying.
        expr: quantile by (job, cluster) (0.5, inquest_horizon_lag_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Questions about the last {{ $value | humanizeDuration }} are refused. Check the notaries.

      - alert: InquestQuorumMargin
        expr: quantile by (job, cluster) (0.5, inquest_quorum_margin) < 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Sealing has stopped, or one more notary down stops it. `inquest status` names those that are down or do not vote.

      - alert: InquestMissingCopies
        expr: inquest_missing_copies > 0 or inquest_unconfirmed_blocks > 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Too few witnesses hold the log of {{ $labels.instance }}. Check its network and their disks.

      - alert: InquestMissingAdoptedCopies
        expr: inquest_missing_adopted_copies > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The log of a node that is retired or down is short of whole copies. `inquest status` names it.

      - alert: InquestFeedLag
        expr: inquest_feed_lag_seconds > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The feed of {{ $labels.instance }} is dead or behind, so its answers have gaps. Check its tap.

      - alert: InquestUnreplayedBlocks
        expr: inquest_unreplayed_blocks > 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is behind with its replays, so a lie may go unproven. Check its CPU and memory."

      - alert: InquestDiskDaysLeft
        expr: predict_linear(inquest_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.instance }} fills within three days.

      - alert: InquestArchiveDown
        expr: count by (job, cluster) (inquest_archive_up == 0)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The archive fails for {{ $value }} nodes, whose logs say why. They keep their old blocks, and old questions may have gaps.

      - alert: InquestArchiveLongDown
        # Disks are sized for hours, and a node whose disk is full stops recording.
        expr: count by (job, cluster) (inquest_archive_up == 0)
        for: 2h
        labels: { severity: page }
        annotations:
          summary: The archive has failed for two hours, and the disks of {{ $value }} nodes are filling.

      - alert: InquestArchiveBehind
        # A file is due every 68 minutes. This fires too while a long history is first moved.
        expr: count by (job, cluster) (min_over_time(inquest_archive_waiting_files[2h]) > 0)
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Old files stay on {{ $value }} nodes. The archive is slow, or `inquest status` lists their logs under COPIES.

      - alert: InquestArchiveDamaged
        expr: count by (job, cluster) (inquest_archive_damaged_files > 0)
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The archive has lost a block, which the logs of {{ $value }} nodes name. Restore its objects from the store's versions or backup.

      - alert: InquestStateLimit
        expr: inquest_state_percent > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The state of {{ $labels.instance }} is at {{ $value }}% of its limit. At 87% its heaviest source is stopped.

      - alert: InquestLiar
        expr: max by (job, cluster) (inquest_liars) > 0
        labels: { severity: page }
        annotations:
          summary: A node reports a proven lie. `inquest status` checks the evidence and names the liar.

      - alert: InquestLostData
        # Each node against its own past, so that one which always reports many hides no rise.
        expr: >
          count by (job, cluster) (inquest_nodes_with_lost_data
            > (inquest_nodes_with_lost_data offset 1h or min_over_time(inquest_nodes_with_lost_data[1h])))
        labels: { severity: ticket }
        annotations:
          summary: A node has lost data that it had signed for. `inquest status` names it.

      - alert: InquestNotRecording
        expr: inquest_recording == 0 or (up{job=~"inquest.*"} == 0 unless last_over_time(inquest_gateway_ready[1d]))
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or not recording. Its /ready says why."

      - alert: InquestGatewayDown
        # Under any job. After a day, InquestNotRecording takes over if the job's name begins with "inquest".
        expr: up == 0 and last_over_time(inquest_gateway_ready[1d])
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The gateway {{ $labels.instance }} is down.

      - alert: InquestGatewayTrouble
        expr: inquest_gateway_ready == 0 or rate(inquest_gateway_turned_away_total[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no fresh seal, or turns questions away. Its /ready says which."
