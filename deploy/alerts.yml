# Prometheus alert rules. Each has a section in docs/operate/runbooks.md. They expect the job of prometheus.yml, and one
# network in it.
groups:
  - name: harborline
    rules:
      - alert: NodeDown
        expr: up{job="harborline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operate/runbooks.md#nodedown

      - alert: QuorumLost
        expr: >
          sum by (role, group) (up{job="harborline",role=~"sequencer|storage"}) < max by (role, group) (harborline_quorum)
          or avg by (role, chain) (up{job="harborline",role="executor"}) <= 0.5
          or max by (role, group) (up{job="harborline",role!="executor"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few {{ $labels.role }} nodes answer{{ with $labels.chain }} for {{ . }}{{ end }}{{ with $labels.group }} in group {{ . }}{{ end }}."
          runbook: docs/operate/runbooks.md#quorumlost

      - alert: NodeNotReady
        expr: harborline_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been doing its job for 10 minutes."
          runbook: docs/operate/runbooks.md#nodenotready

      - alert: BackfillStands
        expr: harborline_sequencer_gap_slots > 0 and changes(harborline_sequencer_gap_slots[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks old slots, and is getting none of them back."
          runbook: docs/operate/runbooks.md#backfillstands

      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="harborline"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."
          runbook: docs/operate/runbooks.md#noderestarting

      # A scrape every 15 s can be 1,000 slots older than another.
      - alert: NodeBehind
        expr: >
          scalar(max(harborline_sequencer_slot))
          - (harborline_sequencer_slot or harborline_storage_slot or harborline_gateway_slot) > 5000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanize }} slots behind."
          runbook: docs/operate/runbooks.md#nodebehind

      - alert: OrderingStalled
        expr: max(harborline_sequencer_slot) <= max(harborline_sequencer_slot offset 1m) or absent(harborline_sequencer_slot)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No slot has become final for over a minute.
          runbook: docs/operate/runbooks.md#orderingstalled

      - alert: WrongClock
        expr: harborline_sequencer_clock_jump_seconds != 0 or harborline_sequencer_clock_lead_seconds < -3 or (harborline_sequencer_clock_lead_seconds > 3 and harborline_ready == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanize }} s off."
          runbook: docs/operate/runbooks.md#wrongclock

      - alert: LeadersMissed
        expr: >
          quantile(0.5, sum by (instance) (rate(harborline_sequencer_nullify_votes_total[5m]))
          / on (instance) deriv(harborline_sequencer_view[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the leaders' turns give no slot."
          runbook: docs/operate/runbooks.md#leadersmissed

      # Every gateway sees a chain's lag, but only those that get its traffic shed any.
      - alert: ChainLagging
        expr: min by (chain) (harborline_gateway_chain_lag_slots) > 40 or max by (chain) (harborline_gateway_chain_shed_share) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }} cannot keep up, and its submissions are being refused."
          runbook: docs/operate/runbooks.md#chainlagging

      # It takes a majority of the executors, since one may be replaying an old migration.
      - alert: ChainMigrating
        expr: quantile by (chain) (0.5, harborline_executor_migration_step > bool 0) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }} is migrating its state, and serves no calls."
          runbook: docs/operate/runbooks.md#chainmigrating

      # Here and in DataDamaged, increase() misses what a node counts before its first scrape. So all that a node has counted
      # in its first hour raises the alert too.
      - alert: RootsDiverged
        expr: >
          increase(harborline_executor_dissents_total[1h]) > 0
          or harborline_executor_dissents_total > 0
          and on (instance) time() - process_start_time_seconds{job="harborline"} < 3600
        labels: {severity: critical}
        annotations:
          summary: "A peer of {{ $labels.instance }} has signed another state root."
          runbook: docs/operate/runbooks.md#rootsdiverged

      # Each storage node may know less than there is, so the best figure of each group counts.
      - alert: RedundancyReduced
        expr: min by (group) (harborline_storage_lacking_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes{{ with $labels.group }} of group {{ . }}{{ end }} are not known to hold every batch."
          runbook: docs/operate/runbooks.md#redundancyreduced

      - alert: RedundancyCritical
        expr: max by (group) (harborline_storage_least_redundancy) and min by (group) (harborline_storage_redundancy_critical) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} storage nodes{{ with $labels.group }} of group {{ . }}{{ end }} are known to hold every batch."
          runbook: docs/operate/runbooks.md#redundancycritical

      - alert: DataDamaged
        expr: >
          increase(harborline_storage_damaged_batches_total[1h]) > 0
          or increase(harborline_storage_lost_segments_total[1h]) > 0
          or increase(harborline_storage_unread_pieces_total[1h]) > 0
          or increase(harborline_storage_reindexes_total[1h]) > 0
          or increase(harborline_sequencer_repaired_pages_total[1h]) > 0
          or increase(harborline_executor_rebuilds_total[1h]) > 0
          or increase(harborline_archive_damaged_segments_total[1h]) > 0
          or increase(harborline_packs_damaged_total[1h]) > 0
          or (
            harborline_storage_damaged_batches_total > 0
            or harborline_storage_lost_segments_total > 0
            or harborline_storage_unread_pieces_total > 0
            or harborline_storage_reindexes_total > 0
            or harborline_sequencer_repaired_pages_total > 0
            or harborline_executor_rebuilds_total > 0
            or harborline_archive_damaged_segments_total > 0
            or harborline_packs_damaged_total > 0
          ) and on (instance) time() - process_start_time_seconds{job="harborline"} < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found stored data damaged."
          runbook: docs/operate/runbooks.md#datadamaged

      - alert: OwnerAppointed
        expr: harborline_executor_owner_appointed == 1
        labels: {severity: critical}
        annotations:
          summary: "The admins have appointed another owner for the chain of {{ $labels.instance }}."
          runbook: docs/operate/runbooks.md#ownerappointed

      - alert: ErrandsLapse
        expr: increase(harborline_executor_lapsed_errands_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Errands of the chain of {{ $labels.instance }} have lapsed."
          runbook: docs/operate/runbooks.md#errandslapse

      - alert: StateNearLimit
        expr: harborline_executor_state_bytes >= 0.8 * (harborline_executor_state_limit_bytes > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The chain of {{ $labels.instance }} holds over four fifths of its limit on state."
          runbook: docs/operate/runbooks.md#statenearlimit

      - alert: StateLimitOverMemory
        expr: harborline_executor_needed_memory_bytes > (harborline_executor_memory_bytes > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} would run out of memory before its chain's state reached its limit."
          runbook: docs/operate/runbooks.md#statelimitovermemory

      - alert: DiskFillingUp
        expr: >
          harborline_disk_free_bytes{role!="gateway"} < harborline_disk_size_bytes / 10
          or predict_linear(harborline_disk_free_bytes{role!="gateway"}[1h], 24 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nine tenths full, or will be full within a day."
          runbook: docs/operate/runbooks.md#diskfillingup

      - alert: DiskFull
        expr: harborline_storage_disk_full == 1 or harborline_sequencer_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no new data, since its disk is full."
          runbook: docs/operate/runbooks.md#diskfull

      - alert: ArchiveFailing
        expr: >
          sum by (instance) (increase(harborline_archive_failures_total[5m])) > 0
          or sum by (instance) (increase(harborline_packs_archive_failures_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive."
          runbook: docs/operate/runbooks.md#archivefailing

      - alert: PacksStalled
        expr: quantile by (group) (0.5, harborline_packs_waiting_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "Storage group {{ $labels.group }} has made no pack for 10 minutes, so its shards pile up."
          runbook: docs/operate/runbooks.md#packsstalled

      - alert: PacksBehind
        expr: |
          quantile by (group) (0.5, harborline_packs_lag_seconds) > 300
          unless quantile by (group) (0.5, harborline_packs_waiting_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The packs of storage group {{ $labels.group }} are over 5 minutes behind the log, so its shards pile up."
          runbook: docs/operate/runbooks.md#packsbehind

      - alert: ArchiveCrowded
        expr: harborline_archive_crowded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} shares its archive with more nodes than may fail together."
          runbook: docs/operate/runbooks.md#archivecrowded

      - alert: ArchiveUnread
        expr: harborline_archive_oldest_read_age_seconds > 90 * 86400 or harborline_packs_oldest_read_age_seconds > 90 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read some of its archive for 90 days."
          runbook: docs/operate/runbooks.md#archiveunread

      - alert: GatewayRefusing
        expr: >
          sum by (instance) (rate(harborline_gateway_refusals_total{code=~"overloaded|unavailable|storage_full"}[2m])) > 1
          or sum by (instance) (rate(harborline_api_limited_total{limit=~"connections|calls|streams"}[2m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} turns away {{ $value | humanize }} requests a second that are no fault of their senders."
          runbook: docs/operate/runbooks.md#gatewayrefusing

      - alert: CertificateExpiring
        expr: harborline_api_certificate_expiry_timestamp_seconds - time() < 7 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within a week."
          runbook: docs/operate/runbooks.md#certificateexpiring
