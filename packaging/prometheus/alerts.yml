# Only the leading manager exports the pool's metrics. Each rule drops the label `instance`, so that
# a change of leader does not restart an alert.
groups:
  - name: flowdisk
    rules:
      - alert: FlowdiskNoLeader
        expr: max by (job) (flowdisk_manager_leader or 0 * up{job=~"flowdisk.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No manager leads. If etcd has no quorum, a failed server cannot be replaced.
      - alert: FlowdiskManagerDown
        expr: up{job=~"flowdisk.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Manager {{ $labels.instance }} does not answer."
      - alert: FlowdiskGroupsUnavailable
        expr: max without (instance) (flowdisk_unavailable_groups) > 0
        labels: {severity: critical}
        annotations:
          summary: "I/O to {{ $value }} groups waits. Start the servers that are down."
      - alert: FlowdiskGroupsDegraded
        expr: max without (instance) (flowdisk_degraded_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have fewer than two complete copies."
      - alert: FlowdiskCopiesShareMachine
        expr: max without (instance) (flowdisk_colocated_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have both copies on one machine or in one failure domain."
      - alert: FlowdiskReservationUnmet
        expr: max without (instance) (flowdisk_flow_unmet) > 0
        labels: {severity: critical}
        annotations:
          summary: "Disk {{ $labels.disk }} misses its reservation: {{ $labels.cause }}."
      - alert: FlowdiskReservationWasUnmet
        expr: time() - max without (instance) (max_over_time(flowdisk_last_unmet_event_timestamp_seconds[10m])) < 600
        labels: {severity: warning}
        annotations:
          summary: A reservation was missed in the last 10 minutes. See `flowdisk event list`.
      - alert: FlowdiskDisksStalled
        expr: max without (instance) (flowdisk_stalled_flows) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks have a request that has waited over 10 s. See `flowdisk top`."
      - alert: FlowdiskRequestsFail
        expr: max without (instance) (flowdisk_failing_flows) > 0
        labels: {severity: critical}
        annotations:
          summary: "The clients of {{ $value }} disks get errors. See `flowdisk top` and `flowdisk disk diagnose`."
      - alert: FlowdiskLongWaits
        expr: max without (instance) (flowdisk_longest_wait_seconds) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Requests wait up to {{ $value | humanizeDuration }}. Add servers, or limit the busiest disks."
      - alert: FlowdiskOvercommitted
        expr: max without (instance) (flowdisk_reserved_iops / flowdisk_capacity_iops) > 0.9
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Reservations are {{ $value | humanizePercentage }} of the measured capacity."
      - alert: FlowdiskNoFailoverHeadroom
        expr: max without (instance) (flowdisk_survives_server_loss + flowdisk_degraded_groups) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The reservations would not survive the loss of a machine.
      - alert: FlowdiskFlowsUnknown
        expr: max without (instance, status) (flowdisk_flows{status="unknown"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} attached disks have a silent host or no export."
      - alert: FlowdiskServerDown
        expr: max without (instance) (flowdisk_server_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} is down."
      - alert: FlowdiskServerNearlyFull
        expr: max without (instance) (flowdisk_server_used_bytes / (flowdisk_server_used_bytes + flowdisk_server_free_bytes)) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} is {{ $value | humanizePercentage }} full."
      - alert: FlowdiskNoRebuildSpace
        expr: max without (instance) (flowdisk_has_rebuild_space) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The pool could not rebuild after the loss of a machine. Add servers or free space."
      - alert: FlowdiskCorruptData
        expr: increase((max without (instance) (flowdisk_server_corrupt_extents_total))[1h:1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} read data with a wrong checksum. Check its device."
      - alert: FlowdiskHostRedirected
        expr: max without (instance) (flowdisk_host_redirected) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} has no direct path to a server."
      - alert: FlowdiskHostWithoutRoute
        expr: min without (instance) (flowdisk_host_has_routes) == 0
        labels: {severity: critical}
        annotations:
          summary: "Host {{ $labels.host }} has no route to a live server."
      - alert: FlowdiskHostStateFileUnusable
        expr: min without (instance) (flowdisk_host_state_file_usable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} cannot use its state file. Check its file system."
      - alert: FlowdiskCoordinatorDown
        expr: max without (instance) (flowdisk_coordinator_connected) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.coordinator }} is not connected."
      - alert: FlowdiskCertificateExpiring
        expr: min without (instance) (flowdisk_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.role }} {{ $labels.name }} expires in {{ $value | humanizeDuration }}."
      - alert: FlowdiskVersionsDiffer
        expr: count by (job) (count by (job, version) (flowdisk_node_info)) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} versions. 'flowdisk node list' shows them."
      - alert: FlowdiskOrphans
        expr: max without (instance) (flowdisk_orphans) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks have data but no metadata. 'flowdisk orphan list' shows them."
