# Prometheus alert rules for Hopgate. See docs/operate/monitoring.md.
groups:
  - name: hopgate
    rules:
      - alert: HopgateLedgerWithoutLeader
        expr: count by (ledger) (up{job="hopgate"}) unless on (ledger) hopgate_replica_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has no leader that answers."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateStateDiverged
        expr: max by (ledger) (hopgate_replica_diverged) == 1
        labels: {severity: critical}
        annotations:
          summary: "Replicas of ledger {{ $labels.ledger }} have stopped serving because their states differ. `hopgate health` names those to replace."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/internals/ledger.md#replicas-whose-states-differ
      - alert: HopgateReplicaDiverged
        expr: max by (ledger) (hopgate_replica_diverged_peers) > 0 unless max by (ledger) (hopgate_replica_diverged) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A replica of ledger {{ $labels.ledger }} has another state than the majority. `hopgate health` names the one to replace."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/internals/ledger.md#replicas-whose-states-differ
      - alert: HopgateClockStep
        expr: hopgate_replica_refused_clock_step_seconds != 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of ledger {{ $labels.ledger }} are {{ $value }} s from its block time."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateReplicaDown
        expr: up{job="hopgate"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.process }} does not answer."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateProcessDown
        expr: hopgate_process_running{role!="replica"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.process }} is not running."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateReplicaRecovering
        expr: hopgate_replica_recovering == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.process }} has been recovering for 15 minutes."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateReplicaLagging
        expr: hopgate_replica_apply_lag_seconds > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.process }} applies blocks late."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateFrequentElections
        expr: max by (ledger) (increase(hopgate_replica_leader_changes_total[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} keeps changing its leader."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#replicas-and-machines
      - alert: HopgateCertificateExpiring
        expr: min by (process) (hopgate_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.process }} expires within 30 days."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/keys.md#keys
      - alert: HopgateLinkStalled
        expr: max by (link, from, to, protocol) (hopgate_link_stalled) == 1 unless on (link) hopgate_link_paused == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.from }} to {{ $labels.to }} ({{ $labels.protocol }}) delivers nothing. Check its agents and its receiver."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateLedgerRolledBack
        expr: max by (ledger) (hopgate_ledger_rolled_back) == 1
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has stopped because it lacks a block that its validators certified."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/restore.md#backup-and-restore
      - alert: HopgateLedgerOnCopiedDisks
        expr: max by (ledger) (hopgate_replica_awaits_restore) == 1
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} does not serve because too few of its replicas have their original disks."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/restore.md#rollback-detection
      - alert: HopgateLinkFrozen
        expr: max by (link, from, to, protocol) (hopgate_link_frozen) == 1
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.from }} to {{ $labels.to }} ({{ $labels.protocol }}) is frozen after conflicting or false evidence."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/keys.md#keys
      - alert: HopgateClaimChallenged
        expr: sum by (link, from, to, protocol) (increase(hopgate_link_events_total{event=~"challenges|lies"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.from }} to {{ $labels.to }} ({{ $labels.protocol }}) had a challenged or false claim."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/keys.md#keys
      - alert: HopgateInvalidEvidence
        expr: sum by (ledger, reason) (increase(hopgate_refusals_total{reason=~"invalid_signature|below_threshold|wrong_endpoint"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} refused evidence with {{ $labels.reason }}."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/keys.md#keys
      - alert: HopgateMessagesOverdue
        expr: max by (ledger, destination) (hopgate_backlog_overdue_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "Messages from {{ $labels.ledger }} to {{ $labels.destination }} are overdue."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateIDConflict
        expr: max by (ledger) (increase(hopgate_id_conflicts_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Messages from {{ $labels.ledger }} fail because their destination decided others under their IDs."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateOutcomeUnknown
        expr: max by (ledger) (hopgate_unknown_outcomes) > 0
        labels: {severity: critical}
        annotations:
          summary: "Messages from {{ $labels.ledger }} have an unknown outcome and wait for an administrator."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateNoPath
        expr: max by (ledger, destination) (hopgate_backlog_no_path) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Messages from {{ $labels.ledger }} to {{ $labels.destination }} have no allowed path."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateChannelStalled
        expr: max by (ledger) (hopgate_stalled_channel_oldest_age_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "An ordered channel into {{ $labels.ledger }} has waited 15 minutes for a predecessor."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateApplicationDeferring
        expr: max by (ledger, application) (hopgate_application_deferred_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "Application {{ $labels.application }} on {{ $labels.ledger }} has deferred work for 5 minutes."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateMigrationFailed
        expr: max by (ledger, application) (hopgate_application_migration_failed) == 1
        labels: {severity: critical}
        annotations:
          summary: "Application {{ $labels.application }} on {{ $labels.ledger }} cannot migrate to its new version."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateBacklogNearLimit
        expr: max by (ledger) (hopgate_backlog_bytes / hopgate_backlog_limit_bytes) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has used half of its backlog limit."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateOutboxNearLimit
        expr: max by (link, from, to, protocol) (hopgate_link_backlog_bytes / on (instance) group_left hopgate_link_backlog_limit_bytes) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.from }} to {{ $labels.to }} ({{ $labels.protocol }}) has used half of its outbox limit."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateHighOverhead
        expr: histogram_quantile(0.99, sum by (ledger, le) (rate(hopgate_overhead_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 overhead of messages to {{ $labels.ledger }} is above 250 ms."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/operations.md#messages
      - alert: HopgateArchiveLagging
        expr: max by (ledger) (hopgate_archive_lag_seconds) > 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.ledger }} is more than 2 minutes behind."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/archive.md#pruning
      - alert: HopgateArchiveNearLimit
        expr: max by (ledger) (hopgate_history_bytes / hopgate_archive_limit_bytes and hopgate_archive_lag_records > 0) > 0.125
        labels: {severity: critical}
        annotations:
          summary: "The history of {{ $labels.ledger }} is above an eighth of the size at which messages wait for the archive."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/archive.md#pruning
      - alert: HopgateArchiveLosingHistory
        expr: max by (ledger) (hopgate_archive_lost_records) > 0
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has pruned records that the archive lacks."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/archive.md#pruning
      - alert: HopgateBackupOld
        expr: min by (ledger) (hopgate_backup_age_seconds) > 2 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The last backup of {{ $labels.ledger }} is more than 2 days old."
          runbook_url: https://github.com/fallowmere/hopgate/blob/main/docs/operate/restore.md#back-up
