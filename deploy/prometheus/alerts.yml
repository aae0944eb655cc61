# Each alert has a runbook in docs/monitoring.md.
groups:
  - name: listcast
    rules:
      - alert: ListcastNodeDown
        expr: up{job="listcast"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} does not answer scrapes
      - alert: ListcastSiteDegraded
        expr: avg by (site) (max by (site, relay) (listcast_monitor_relay_up)) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor reaches most relays of site {{ $labels.site }}
      - alert: ListcastSiteNearCapacity
        expr: max by (site, kind) (listcast_monitor_site_utilization_ratio) > 0.7
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The {{ $labels.kind }}s of site {{ $labels.site }} use {{ $value | humanizePercentage }} of their cores
      - alert: ListcastSiteCannotLoseMachine
        expr: max by (site, kind) (listcast_monitor_site_utilization_after_machine_loss_ratio < Inf) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of one machine would overload the {{ $labels.kind }}s of site {{ $labels.site }}
      - alert: ListcastRelayDropping
        expr: max by (relay) (listcast_relay_verdicts{kind="loss", hop="relay"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Relay {{ $labels.relay }} drops packets
      - alert: ListcastLinkLossy
        expr: max by (relay, neighbor) (listcast_relay_verdicts{kind=~"loss|congestion", hop="relay_link"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The link from {{ $labels.neighbor }} to {{ $labels.relay }} loses packets
      - alert: ListcastLinkAvoided
        expr: avg by (relay, neighbor) (avg_over_time(listcast_link_avoided[5m])) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Routes keep avoiding the link from {{ $labels.relay }} to {{ $labels.neighbor }}
      - alert: ListcastLinkDown
        expr: |
          count by (relay) (
            listcast_link_up == 0
            and on (neighbor) label_replace(listcast_relay_draining == 0, "neighbor", "$1", "relay", "(.*)")
          )
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Relay {{ $labels.relay }} cannot reach {{ $value }} running neighbors
      - alert: ListcastHomeLinkLossHigh
        expr: |
          sum by (relay, direction) (rate(listcast_relay_home_link_lost_datagrams_total[5m]))
            / (sum by (relay, direction) (rate(listcast_relay_home_link_datagrams_total[5m])) > 1000)
            > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clients of {{ $labels.relay }} lose over 2% on their {{ $labels.direction }}s
      - alert: ListcastGatewayDropping
        expr: max by (gateway) (listcast_gateway_verdicts{kind="loss", hop="gateway"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.gateway }} drops packets
      - alert: ListcastGatewayLinkFaulty
        # Unlike a relay, a monitor leaves out the links of a gateway that has failed.
        expr: |
          max by (kind) (listcast_monitor_verdicts{hop="gateway_link"}
            or listcast_monitor_verdicts{kind="unreachable", hop=~"all_relay_links|all_home_links"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} links of gateways have the verdict {{ $labels.kind }}"
      - alert: ListcastBrowserLinkLossHigh
        expr: |
          sum by (gateway, direction) (rate(listcast_gateway_home_link_lost_packets_total[5m]))
            / (sum by (gateway, direction) (rate(listcast_gateway_home_link_packets_total[5m])) > 1000)
            > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The browsers of {{ $labels.gateway }} lose over 2% on their {{ $labels.direction }}s
      - alert: ListcastGatewayOverloaded
        expr: avg_over_time(listcast_gateway_overloaded[1m]) > 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Gateway {{ $labels.instance }} limits its browsers' video
      - alert: ListcastShardsUnavailable
        expr: listcast_directory_available_shards < listcast_directory_shards
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Directory node {{ $labels.instance }} has shards without a majority
      - alert: ListcastReplicaBlocksShards
        # A monitor that finds every shard available overrules one in a cut-off site.
        expr: >
          max by (node, cause, action) (listcast_monitor_blocked_shards) > 0
          unless on () max by (instance) (listcast_monitor_blocked_shards) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Directory node {{ $labels.node }} blocks {{ $value }} shards: {{ $labels.cause }}"
          description: "{{ $labels.action }}"
      - alert: ListcastDirectoryDiskStalled
        expr: avg_over_time(listcast_directory_disk_stalled[1m]) > 0.25
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: Writes of directory node {{ $labels.instance }} take over 2 s
      - alert: ListcastWebhookFailing
        expr: listcast_directory_webhook_failing == 1 and listcast_directory_undelivered_records > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Directory node {{ $labels.instance }} cannot deliver webhook events
      - alert: ListcastDirectoryOverloaded
        expr: rate(listcast_directory_overloaded_request_total[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Directory node {{ $labels.instance }} turns requests away
      - alert: ListcastDirectoryStorageFailing
        expr: increase(listcast_directory_storage_failure_total[5m]) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: Directory node {{ $labels.instance }} cannot write to its disk
      - alert: ListcastHistoryFailing
        expr: increase(listcast_monitor_history_errors_total[5m]) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: Monitor {{ $labels.instance }} cannot write its history
