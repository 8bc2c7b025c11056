# Name this file under rule_files in Prometheus's configuration. docs/operate/monitoring.md explains each alert.

groups:
  - name: tallyport
    rules:
      - alert: TallyportWritesSetAside
        expr: max(tallyport_set_aside_files) > 0
        labels: { severity: critical }
        annotations:
          summary: Acknowledged writes may have been lost, and are set aside on a node.
          runbook: docs/runbook/set-aside.md

      - alert: TallyportReplicaDiverged
        expr: max(tallyport_diverged_replicas) > 0
        labels: { severity: critical }
        annotations:
          summary: Acknowledged writes have been lost, and a diverged replica has them.
          runbook: docs/runbook/diverged.md

      - alert: TallyportNodeDown
        expr: min(up{job="tallyport"}) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A node is down.
          runbook: docs/runbook/dead-node.md

      - alert: TallyportUnavailable
        expr: sum(rate(tallyport_unavailable_total[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Clients are refused, because a shard has no majority or a disk is full.
          runbook: docs/runbook/lost-majority.md

      - alert: TallyportKeysHeld
        expr: max(tallyport_oldest_intent_seconds) > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Keys are held by a transaction whose anchor cannot be reached.
          runbook: docs/runbook/lost-majority.md

      - alert: TallyportShortOfAReplica
        expr: sum(tallyport_leaders_short_of_a_replica) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: One more failure could stop a shard.
          runbook: docs/runbook/dead-node.md

      # For daily backups, write 90000 in place of 300.
      - alert: TallyportBackupStale
        expr: min(tallyport_backup_age_seconds) > 300 or absent(tallyport_backup_age_seconds)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No backup is up to date.
          runbook: docs/operate/backup.md

      - alert: TallyportStandbyBehind
        expr: max(tallyport_standby_lag_seconds) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A standby has fallen behind, and a promotion would lose that much.
          runbook: docs/operate/standby.md

      - alert: TallyportNodeSlow
        expr: max(tallyport_slow) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A machine is much slower than its neighbours.
          runbook: docs/runbook/slow-node.md

      - alert: TallyportDiskDamaged
        expr: sum(increase(tallyport_scrub_errors_total[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: A disk has damaged or unreadable data.
          runbook: docs/runbook/damaged-disk.md

      - alert: TallyportOverloaded
        expr: sum(rate(tallyport_overloaded_total[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Clients are refused, because of too much load or a hot key.
          runbook: docs/runbook/hot-key.md

      - alert: TallyportDiskFilling
        expr: predict_linear(tallyport_free_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} will be full tomorrow.
          runbook: docs/runbook/full-disk.md

      - alert: TallyportCertificateExpiring
        expr: tallyport_certificate_expiry_timestamp_seconds - time() < 28 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} must be renewed.
          runbook: docs/operate/security.md
