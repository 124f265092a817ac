# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a healthy fleet with an old loss
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'up{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_quorum_margin{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_nodes_with_lost_data{job="inquest", instance="a"}', values: 2x200 }
      - { series: 'inquest_feed_lag_seconds{job="inquest", instance="a"}', values: 0x200 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: the whole fleet is down
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x5 stale }
      - { series: 'up{job="inquest", instance="a"}', values: 1x5 0x20 }
      - { series: 'up{job="inquest", instance="b"}', values: 1x5 0x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestFleetDown", severity="page", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestNotRecording", severity="ticket", job="inquest"}', value: 2 }
          - { labels: '{alertname="InquestNoMetrics", severity="page"}', value: 1 }

  - name: its targets are gone
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x5 stale }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestNoMetrics", severity="page"}', value: 1 }

  - name: one node is down
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'up{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'up{job="inquest", instance="b"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestNotRecording", severity="ticket", job="inquest"}', value: 1 }

  - name: gateways are down under jobs of their own
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_gateway_ready{job="web", instance="g"}', values: 1x5 stale }
      - { series: 'up{job="web", instance="g"}', values: 1x5 0x20 }
      - { series: 'inquest_gateway_ready{job="inquest-gateway", instance="g"}', values: 1x5 stale }
      - { series: 'up{job="inquest-gateway", instance="g"}', values: 1x5 0x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestGatewayDown", severity="ticket", job="web"}', value: 1 }
          - { labels: '{alertname="InquestGatewayDown", severity="ticket", job="inquest-gateway"}', value: 1 }

  - name: a larger cluster does not hide a halted one
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_horizon_lag_seconds{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'inquest_quorum_margin{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'inquest_horizon_lag_seconds{job="inquest", instance="b"}', values: 1x20 }
      - { series: 'inquest_quorum_margin{job="inquest", instance="b"}', values: 1x20 }
      - { series: 'inquest_horizon_lag_seconds{job="inquest-edge", instance="c"}', values: 60x20 }
      - { series: 'inquest_quorum_margin{job="inquest-edge", instance="c"}', values: -1x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestHorizonLag", severity="page", job="inquest-edge"}', value: 1 }
          - { labels: '{alertname="InquestQuorumMargin", severity="page", job="inquest-edge"}', value: 1 }

  - name: a node that always reports many losses does not hide a new one
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_nodes_with_lost_data{job="inquest", instance="a"}', values: 0x80 1x20 }
      - { series: 'inquest_nodes_with_lost_data{job="inquest", instance="b"}', values: 9x100 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="InquestLostData", severity="ticket", job="inquest"}', value: 1 }

  - name: a loss in the first hour
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_nodes_with_lost_data{job="inquest", instance="a"}', values: 0x5 1x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestLostData", severity="ticket", job="inquest"}', value: 1 }

  - name: one node's troubles
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_state_percent{job="inquest", instance="a"}', values: 61x20 }
      - { series: 'inquest_feed_lag_seconds{job="inquest", instance="a"}', values: 30x20 }
      - { series: 'inquest_liars{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'inquest_missing_copies{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'inquest_missing_adopted_copies{job="inquest", instance="a"}', values: 1x20 }
      - { series: 'inquest_unreplayed_blocks{job="inquest", instance="a"}', values: 31x20 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="InquestStateLimit", severity="ticket", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestFeedLag", severity="page", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestLiar", severity="page", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestMissingCopies", severity="ticket", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestMissingAdoptedCopies", severity="ticket", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestUnreplayedBlocks", severity="ticket", job="inquest"}', value: 1 }

  - name: the archive is down for one node, and has lost a block of another
    interval: 1m
    input_series:
      - { series: 'inquest_recording{job="inquest", instance="a"}', values: 1x200 }
      - { series: 'inquest_archive_up{job="inquest", instance="a"}', values: 1x10 0x190 }
      - { series: 'inquest_archive_waiting_files{job="inquest", instance="a"}', values: 0x10 1x190 }
      - { series: 'inquest_archive_damaged_files{job="inquest", instance="b"}', values: 0x100 1x100 }
    promql_expr_test:
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="InquestArchiveDown", severity="ticket", job="inquest"}', value: 1 }
      - expr: count by (alertname, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples:
          - { labels: '{alertname="InquestArchiveDown", severity="ticket", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestArchiveLongDown", severity="page", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestArchiveBehind", severity="ticket", job="inquest"}', value: 1 }
          - { labels: '{alertname="InquestArchiveDamaged", severity="page", job="inquest"}', value: 1 }
