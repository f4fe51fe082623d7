# Prometheus alerts. Scrape /metrics on every node, and /metrics/runs on the voters, in jobs whose
# names begin with "nearjoin". To test a change: promtool test rules deploy/alerts-test.yml
groups:
  - name: nearjoin
    rules:
      - alert: NodeDown
        expr: up{job=~"nearjoin.*"} == 0
        for: 10m
      - alert: NodeNotReady
        expr: nearjoin_ready == 0
        for: 10m
      - alert: DiskLow
        expr: nearjoin_disk_free_bytes / nearjoin_disk_size_bytes < 0.05
        for: 10m
      - alert: CertificateExpiring
        expr: nearjoin_certificate_expiry_timestamp_seconds - time() < 30 * 86400
      - alert: CredentialExpiring
        expr: min by (credential) (nearjoin_credential_expiry_timestamp_seconds) - time() < 30 * 86400
      - alert: SourceFailing
        expr: nearjoin_source_failing == 1
        for: 1h
      - alert: SourceLagging
        expr: nearjoin_source_lag_seconds > 3 * 3600
      - alert: ChangesNotLogged
        expr: nearjoin_source_unlogged_changes > 0
      - alert: ReleasesMixed
        expr: count(count by (release) (nearjoin_release_version)) > 1
        for: 7d
      - alert: OfficeAwaited
        expr: max by (office) (nearjoin_awaited_seconds) > 1800
      - alert: RunTakingLong
        expr: max(nearjoin_unfinished_run_seconds) > 3 * 3600
      - alert: RunFailed
        expr: max(nearjoin_failed_runs) > 0
      - alert: WebhookUndelivered
        expr: max(nearjoin_webhook_waiting) > 0
        for: 1h
      # A result dated in the future comes from a wrong clock, and would hide a missed night.
      - alert: ResultOld
        expr: >
          time() - max(nearjoin_latest_run_timestamp_seconds) > 36 * 3600
          or max(nearjoin_latest_run_timestamp_seconds) - time() > 3600
      # Before the first complete run there is no timestamp to grow old.
      - alert: ResultOld
        expr: max(nearjoin_failed_runs) unless max(nearjoin_latest_run_timestamp_seconds)
        for: 36h
        labels: {result: none}
