# promtool test rules deploy/alerts_test.yml
#
# In each case all is well for 20 minutes, and then it is not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="harborline",instance="storage:0"}', values: 1x20 0x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="NodeDown"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="NodeDown",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="harborline",role="executor",chain="pay",instance="executor:pay:0"}', values: 0x41}
      - {series: 'up{job="harborline",role="executor",chain="pay",instance="executor:pay:1"}', values: 1x20 0x20}
      - {series: 'up{job="harborline",role="executor",chain="pay",instance="executor:pay:2"}', values: 1x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="QuorumLost"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="QuorumLost",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="harborline",role="storage",group="0",instance="storage:0"}', values: 1x20 0x20}
      - {series: 'up{job="harborline",role="storage",group="0",instance="storage:2"}', values: 1x41}
      - {series: 'up{job="harborline",role="storage",group="1",instance="storage:1"}', values: 1x41}
      - {series: 'up{job="harborline",role="storage",group="1",instance="storage:3"}', values: 1x41}
      - {series: 'harborline_quorum{role="storage",group="0",instance="storage:2"}', values: 2x41}
      - {series: 'harborline_quorum{role="storage",group="1",instance="storage:3"}', values: 2x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="QuorumLost"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="QuorumLost",group="0",alertstate="firing"})', exp_samples: [{value: 1}]}
  # A network in three zones has its quorum with a third of the nodes down. Later the rest go too, and nobody reports the quorum.
  - interval: 1m
    input_series:
      - {series: 'up{job="harborline",role="sequencer",instance="sequencer:0"}', values: 0x41}
      - {series: 'up{job="harborline",role="sequencer",instance="sequencer:1"}', values: 1x20 0x20}
      - {series: 'up{job="harborline",role="sequencer",instance="sequencer:2"}', values: 1x20 0x20}
      - {series: 'harborline_quorum{role="sequencer",instance="sequencer:1"}', values: 2x20 stale}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="QuorumLost"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="QuorumLost",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_ready{instance="storage:0"}', values: 1x20 0x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="NodeNotReady"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="NodeNotReady",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_gap_slots{instance="sequencer:0"}', values: 6400-64x20 5120x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="BackfillStands"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="BackfillStands",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="harborline",instance="storage:0"}', values: 1x20 2+1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="NodeRestarting"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="NodeRestarting",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_slot{instance="sequencer:0"}', values: 0+3750x41}
      - {series: 'harborline_storage_slot{instance="storage:0"}', values: 0+3750x20 75000x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="NodeBehind"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="NodeBehind",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_slot{instance="sequencer:0"}', values: 0+240x20 4800x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="OrderingStalled"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="OrderingStalled",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_clock_jump_seconds{instance="sequencer:0"}', values: 0x20 28800x20}
      - {series: 'harborline_sequencer_clock_lead_seconds{instance="sequencer:1"}', values: 0.01x20 -60x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="WrongClock"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="WrongClock",alertstate="firing"})', exp_samples: [{value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_view{instance="sequencer:0"}', values: 0+700x41}
      - {series: 'harborline_sequencer_nullify_votes_total{instance="sequencer:0",reason="timeout"}', values: 0+1x20 100+100x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="LeadersMissed"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="LeadersMissed",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_gateway_chain_lag_slots{instance="gateway:0",chain="pay"}', values: 3x20 90x20}
      - {series: 'harborline_gateway_chain_shed_share{instance="gateway:0",chain="pay"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ChainLagging"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ChainLagging",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_dissents_total{instance="executor:pay:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="RootsDiverged"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="RootsDiverged",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_storage_lacking_nodes{instance="storage:0",group="0"}', values: 0x20 1x20}
      - {series: 'harborline_storage_lacking_nodes{instance="storage:2",group="0"}', values: 3x41}
      - {series: 'harborline_storage_lacking_nodes{instance="storage:1",group="1"}', values: 0x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="RedundancyReduced"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="RedundancyReduced",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_storage_least_redundancy{instance="storage:0",group="0"}', values: 7x20 6x20}
      - {series: 'harborline_storage_redundancy_critical{instance="storage:0",group="0"}', values: 0x20 1x20}
      - {series: 'harborline_storage_least_redundancy{instance="storage:1",group="1"}', values: 12x41}
      - {series: 'harborline_storage_redundancy_critical{instance="storage:1",group="1"}', values: 0x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="RedundancyCritical"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="RedundancyCritical",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_storage_damaged_batches_total{instance="storage:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="DataDamaged"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="DataDamaged",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_storage_unread_pieces_total{instance="storage:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="DataDamaged",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_lapsed_errands_total{instance="executor:payments:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ErrandsLapse"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ErrandsLapse",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_state_bytes{instance="executor:payments:0"}', values: 700x20 1100x20}
      - {series: 'harborline_executor_state_limit_bytes{instance="executor:payments:0"}', values: 1000x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="StateNearLimit"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="StateNearLimit",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_owner_appointed{instance="executor:payments:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="OwnerAppointed"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="OwnerAppointed",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_needed_memory_bytes{instance="executor:payments:0"}', values: 700x20 1100x20}
      - {series: 'harborline_executor_memory_bytes{instance="executor:payments:0"}', values: 1000x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="StateLimitOverMemory"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="StateLimitOverMemory",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_disk_free_bytes{instance="storage:0",role="storage"}', values: 900x20 890-10x20}
      - {series: 'harborline_disk_size_bytes{instance="storage:0",role="storage"}', values: 1000x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="DiskFillingUp"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="DiskFillingUp",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_sequencer_disk_full{instance="sequencer:0"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="DiskFull"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="DiskFull",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_archive_failures_total{instance="storage:0",op="move"}', values: 0x20 1+7x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ArchiveFailing"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ArchiveFailing",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_gateway_refusals_total{instance="gateway:0",code="bad_signature"}', values: 0+9000x41}
      - {series: 'harborline_gateway_refusals_total{instance="gateway:0",code="overloaded"}', values: 0x20 0+9000x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="GatewayRefusing"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="GatewayRefusing",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_api_certificate_expiry_timestamp_seconds{instance="gateway:0"}', values: 606600x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="CertificateExpiring"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="CertificateExpiring",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_migration_step{chain="pay",instance="executor:pay:0"}', values: 2x41}
      - {series: 'harborline_executor_migration_step{chain="pay",instance="executor:pay:1"}', values: 0x20 1x20}
      - {series: 'harborline_executor_migration_step{chain="pay",instance="executor:pay:2"}', values: 0x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ChainMigrating"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ChainMigrating",alertstate="firing"})', exp_samples: [{value: 1}]}
  # Clients send a chain's traffic to one gateway, so the others shed nothing.
  - interval: 1m
    input_series:
      - {series: 'harborline_gateway_chain_shed_share{instance="gateway:0",chain="pay"}', values: 0x20 0.8x20}
      - {series: 'harborline_gateway_chain_shed_share{instance="gateway:1",chain="pay"}', values: 0x41}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ChainLagging"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ChainLagging",alertstate="firing"})', exp_samples: [{value: 1}]}
  # Nodes are down for 75 minutes, and have counted something before their first scrape. The alerts last for an hour.
  - interval: 1m
    input_series:
      - {series: 'harborline_executor_rebuilds_total{instance="executor:pay:0"}', values: 0x20 _x75 1x90}
      - {series: 'harborline_executor_dissents_total{instance="executor:pay:0"}', values: 0x20 _x75 1x90}
      - {series: 'harborline_storage_reindexes_total{instance="storage:0"}', values: 1x20 _x75 1x90}
      - {series: 'harborline_storage_damaged_batches_total{instance="storage:0"}', values: 0x20 _x75 4x90}
      - {series: 'harborline_sequencer_repaired_pages_total{instance="sequencer:0"}', values: 0x20 _x75 0x90}
      - {series: 'process_start_time_seconds{job="harborline",instance="executor:pay:0"}', values: -9000x20 _x75 5750x90}
      - {series: 'process_start_time_seconds{job="harborline",instance="storage:0"}', values: -9000x20 _x75 5750x90}
      - {series: 'process_start_time_seconds{job="harborline",instance="sequencer:0"}', values: -9000x20 _x75 5750x90}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname=~"DataDamaged|RootsDiverged"}'}
      - {eval_time: 100m, expr: 'count(ALERTS{alertname="DataDamaged",alertstate="firing"})', exp_samples: [{value: 2}]}
      - {eval_time: 100m, expr: 'count(ALERTS{alertname="RootsDiverged",alertstate="firing"})', exp_samples: [{value: 1}]}
      - {eval_time: 180m, expr: 'ALERTS{alertname=~"DataDamaged|RootsDiverged"}'}
  - interval: 1m
    input_series:
      - {series: 'harborline_archive_oldest_read_age_seconds{instance="storage:3"}', values: 7775000+60x120}
    promql_expr_test:
      - {eval_time: 70m, expr: 'ALERTS{alertname="ArchiveUnread",alertstate="firing"}'}
      - {eval_time: 90m, expr: 'count(ALERTS{alertname="ArchiveUnread",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_archive_crowded{instance="storage:3"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'ALERTS{alertname="ArchiveCrowded"}'}
      - {eval_time: 40m, expr: 'count(ALERTS{alertname="ArchiveCrowded",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_packs_waiting_seconds{instance="storage:0",group="0"}', values: 0+60x20}
      - {series: 'harborline_packs_waiting_seconds{instance="storage:1",group="0"}', values: 0+60x20}
      - {series: 'harborline_packs_waiting_seconds{instance="storage:2",group="0"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="PacksStalled"}'}
      - {eval_time: 12m, expr: 'count(ALERTS{alertname="PacksStalled",alertstate="firing"})', exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'harborline_packs_lag_seconds{instance="storage:0",group="0"}', values: 0+30x20}
      - {series: 'harborline_packs_waiting_seconds{instance="storage:0",group="0"}', values: 3x20}
      - {series: 'harborline_packs_lag_seconds{instance="storage:12",group="1"}', values: 0+60x20}
      - {series: 'harborline_packs_waiting_seconds{instance="storage:12",group="1"}', values: 0+60x20}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="PacksBehind"}'}
      - {eval_time: 17m, expr: 'count(ALERTS{alertname="PacksBehind",alertstate="firing"})', exp_samples: [{value: 1}]}
