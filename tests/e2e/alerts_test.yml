# For `promtool test rules`. Each alert gets one series that must fire and one that must not.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="listcast", instance="bad"}', values: 0x60}
      - {series: 'up{job="listcast", instance="good"}', values: 1x58 0 0}
      - {series: 'listcast_monitor_relay_up{instance="m0", site="bad", relay="a"}', values: 0x60}
      - {series: 'listcast_monitor_relay_up{instance="m0", site="good", relay="b"}', values: 0x60}
      - {series: 'listcast_monitor_relay_up{instance="m1", site="good", relay="b"}', values: 1x60}
      - {series: 'listcast_monitor_site_utilization_ratio{site="bad", kind="gateway"}', values: 0.75x60}
      - {series: 'listcast_monitor_site_utilization_ratio{site="good", kind="gateway"}', values: 0.6x58 0.9 0.9}
      - {series: 'listcast_monitor_site_utilization_after_machine_loss_ratio{site="bad", kind="relay"}', values: 0.9x60}
      - {series: 'listcast_monitor_site_utilization_after_machine_loss_ratio{site="good", kind="relay"}', values: 0.8x60}
      - {series: 'listcast_monitor_site_utilization_after_machine_loss_ratio{site="small", kind="relay"}', values: Inf+0x60}
      - {series: 'listcast_relay_verdicts{relay="bad", kind="loss", hop="relay"}', values: 1x60}
      - {series: 'listcast_relay_verdicts{relay="good", kind="loss", hop="relay"}', values: 0x60}
      - {series: 'listcast_relay_verdicts{relay="good", kind="loss", hop="uplink"}', values: 9x60}
      - {series: 'listcast_relay_verdicts{relay="good", kind="loss", hop="relay_link", neighbor="bad"}', values: 1x60}
      - {series: 'listcast_relay_verdicts{relay="good", kind="unreachable", hop="relay_link", neighbor="dead"}', values: 1x60}
      - {series: 'listcast_link_avoided{relay="bad", neighbor="good"}', values: 1x60}
      - {series: 'listcast_link_avoided{relay="good", neighbor="bad"}', values: 0x56 1 1 0 0}
      - {series: 'listcast_link_up{relay="bad", neighbor="good"}', values: 0x60}
      - {series: 'listcast_link_up{relay="good", neighbor="dead"}', values: 0x60}
      - {series: 'listcast_relay_draining{relay="good"}', values: 0x60}
      - {series: 'listcast_relay_home_link_datagrams_total{relay="bad", direction="uplink"}', values: 0+100000x60}
      - {series: 'listcast_relay_home_link_lost_datagrams_total{relay="bad", direction="uplink"}', values: 0+3000x60}
      - {series: 'listcast_relay_home_link_datagrams_total{relay="quiet", direction="uplink"}', values: 0+1000x60}
      - {series: 'listcast_relay_home_link_lost_datagrams_total{relay="quiet", direction="uplink"}', values: 0+300x60}
      - {series: 'listcast_gateway_verdicts{gateway="bad", kind="loss", hop="gateway"}', values: 1x60}
      - {series: 'listcast_gateway_verdicts{gateway="good", kind="loss", hop="gateway"}', values: 0x60}
      - {series: 'listcast_gateway_verdicts{gateway="good", kind="loss", hop="uplink"}', values: 9x60}
      - {series: 'listcast_monitor_verdicts{kind="loss", hop="gateway_link"}', values: 1x60}
      - {series: 'listcast_monitor_verdicts{kind="unreachable", hop="uplink"}', values: 9x60}
      - {series: 'listcast_gateway_home_link_packets_total{gateway="bad", direction="uplink"}', values: 0+100000x60}
      - {series: 'listcast_gateway_home_link_lost_packets_total{gateway="bad", direction="uplink"}', values: 0+3000x60}
      - {series: 'listcast_gateway_home_link_packets_total{gateway="quiet", direction="uplink"}', values: 0+1000x60}
      - {series: 'listcast_gateway_home_link_lost_packets_total{gateway="quiet", direction="uplink"}', values: 0+300x60}
      - {series: 'listcast_gateway_overloaded{instance="bad"}', values: 1x60}
      - {series: 'listcast_gateway_overloaded{instance="good"}', values: 0x58 1 0}
      - {series: 'listcast_directory_shards{instance="bad"}', values: 64x60}
      - {series: 'listcast_directory_available_shards{instance="bad"}', values: 63x60}
      - {series: 'listcast_directory_shards{instance="good"}', values: 64x60}
      - {series: 'listcast_directory_available_shards{instance="good"}', values: 64x60}
      - {series: 'listcast_monitor_blocked_shards{instance="m0", node="bad", cause="c", action="a"}', values: 64x60}
      - {series: 'listcast_monitor_blocked_shards{instance="m0", node="good", cause="c", action="a"}', values: 0x59 64}
      - {series: 'listcast_directory_disk_stalled{instance="bad"}', values: 0x57 1 1 1}
      - {series: 'listcast_directory_disk_stalled{instance="good"}', values: 0x58 1 0}
      - {series: 'listcast_directory_webhook_failing{instance="bad"}', values: 1x60}
      - {series: 'listcast_directory_webhook_failing{instance="good"}', values: 1x60}
      - {series: 'listcast_directory_undelivered_records{instance="bad"}', values: 3x60}
      - {series: 'listcast_directory_undelivered_records{instance="good"}', values: 0x60}
      - {series: 'listcast_directory_overloaded_request_total{instance="bad"}', values: 0+100x60}
      - {series: 'listcast_directory_overloaded_request_total{instance="good"}', values: 0x55 90000x4}
      - {series: 'listcast_directory_storage_failure_total{instance="bad"}', values: 0x55 1x4}
      - {series: 'listcast_directory_storage_failure_total{instance="good"}', values: 1x60}
      - {series: 'listcast_monitor_history_errors_total{instance="bad"}', values: 0+1x60}
      - {series: 'listcast_monitor_history_errors_total{instance="good"}', values: 0x60}
    promql_expr_test:
      - expr: sum without (alertstate, severity, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ListcastNodeDown", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastSiteDegraded", site="bad"}', value: 1}
          - {labels: '{alertname="ListcastSiteNearCapacity", site="bad", kind="gateway"}', value: 1}
          - {labels: '{alertname="ListcastSiteCannotLoseMachine", site="bad", kind="relay"}', value: 1}
          - {labels: '{alertname="ListcastRelayDropping", relay="bad"}', value: 1}
          - {labels: '{alertname="ListcastLinkLossy", relay="good", neighbor="bad"}', value: 1}
          - {labels: '{alertname="ListcastLinkAvoided", relay="bad", neighbor="good"}', value: 1}
          - {labels: '{alertname="ListcastLinkDown", relay="bad"}', value: 1}
          - {labels: '{alertname="ListcastHomeLinkLossHigh", relay="bad", direction="uplink"}', value: 1}
          - {labels: '{alertname="ListcastGatewayDropping", gateway="bad"}', value: 1}
          - {labels: '{alertname="ListcastGatewayLinkFaulty", kind="loss"}', value: 1}
          - {labels: '{alertname="ListcastBrowserLinkLossHigh", gateway="bad", direction="uplink"}', value: 1}
          - {labels: '{alertname="ListcastGatewayOverloaded", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastShardsUnavailable", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastReplicaBlocksShards", node="bad", cause="c", action="a"}', value: 1}
          - {labels: '{alertname="ListcastDirectoryDiskStalled", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastWebhookFailing", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastDirectoryOverloaded", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastDirectoryStorageFailing", instance="bad"}', value: 1}
          - {labels: '{alertname="ListcastHistoryFailing", instance="bad"}', value: 1}
  # The first monitor is in a cut-off site.
  - interval: 15s
    input_series:
      - {series: 'listcast_monitor_blocked_shards{instance="m0", node="good", cause="c", action="a"}', values: 64x60}
      - {series: 'listcast_monitor_blocked_shards{instance="m1", node="good"}', values: 0x60}
    alert_rule_test:
      - {alertname: ListcastReplicaBlocksShards, eval_time: 15m, exp_alerts: []}
