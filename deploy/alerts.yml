# Prometheus alerting rules for nodes scraped under job="inquest". See docs/deploy.md.
groups:
  - name: inquest
    rules:
      - alert: InquestHorizonLag
        # The median, because any one node may be cut off or lying.
        expr: quantile(0.5, inquest_horizon_lag_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Questions about the last {{ $value | humanizeDuration }} are refused. Check the notaries.

      - alert: InquestQuorumMargin
        expr: quantile(0.5, inquest_quorum_margin) < 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Sealing has stopped, or one more notary down stops it. Restart or retire those that are down.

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

      - alert: InquestLiar
        expr: max(inquest_liars) > 0
        labels: { severity: page }
        annotations:
          summary: A node reports a proven lie. `inquest status` checks the evidence and names the liar.

      - alert: InquestLostData
        expr: max(inquest_nodes_with_lost_data) > max(inquest_nodes_with_lost_data offset 1h)
        labels: { severity: ticket }
        annotations:
          summary: A node has lost data that it had signed for. `inquest status` names it.

      - alert: InquestNotRecording
        expr: inquest_recording == 0 or up{job="inquest"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or not recording. Its /ready says why."

      - alert: InquestGatewayTrouble
        expr: inquest_gateway_ready == 0 or rate(inquest_gateway_turned_away_total[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no fresh seal, or turns questions away. Its /ready says which."
