# Each alert is silent at one time, and fires at a later one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="nearjoin", instance="north"}', values: 1x5 0x20}
    alert_rule_test:
      - {alertname: NodeDown, eval_time: 10m}
      - {alertname: NodeDown, eval_time: 20m, exp_alerts: [{exp_labels: {job: nearjoin, instance: north}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_ready', values: 1x5 0x20}
    alert_rule_test:
      - {alertname: NodeNotReady, eval_time: 10m}
      - {alertname: NodeNotReady, eval_time: 20m, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_certificate_expiry_timestamp_seconds', values: 2592600x30}
    alert_rule_test:
      - {alertname: CertificateExpiring, eval_time: 5m}
      - {alertname: CertificateExpiring, eval_time: 20m, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_credential_expiry_timestamp_seconds{credential="feed", instance="north"}', values: 2592600x30}
      - {series: 'nearjoin_credential_expiry_timestamp_seconds{credential="feed", instance="west"}', values: 2592600x30}
      - {series: 'nearjoin_credential_expiry_timestamp_seconds{credential="ada", instance="west"}', values: 9000000x30}
    alert_rule_test:
      - {alertname: CredentialExpiring, eval_time: 5m}
      - {alertname: CredentialExpiring, eval_time: 20m, exp_alerts: [{exp_labels: {credential: feed}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_source_failing{source="deeds"}', values: 1x90}
    alert_rule_test:
      - {alertname: SourceFailing, eval_time: 30m}
      - {alertname: SourceFailing, eval_time: 70m, exp_alerts: [{exp_labels: {source: deeds}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_source_lag_seconds{source="deeds"}', values: 0+60x240}
      - {series: 'nearjoin_source_unlogged_changes{source="deeds"}', values: 0x5 2x5}
    alert_rule_test:
      - {alertname: SourceLagging, eval_time: 2h}
      - {alertname: SourceLagging, eval_time: 4h, exp_alerts: [{exp_labels: {source: deeds}}]}
      - {alertname: ChangesNotLogged, eval_time: 3m}
      - {alertname: ChangesNotLogged, eval_time: 8m, exp_alerts: [{exp_labels: {source: deeds}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_awaited_seconds{office="east"}', values: 0+60x60}
    alert_rule_test:
      - {alertname: OfficeAwaited, eval_time: 20m}
      - {alertname: OfficeAwaited, eval_time: 40m, exp_alerts: [{exp_labels: {office: east}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_unfinished_run_seconds', values: 0+60x240}
    alert_rule_test:
      - {alertname: RunTakingLong, eval_time: 2h}
      - {alertname: RunTakingLong, eval_time: 4h, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_failed_runs', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: RunFailed, eval_time: 3m}
      - {alertname: RunFailed, eval_time: 8m, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_latest_run_timestamp_seconds', values: 0x2400}
    alert_rule_test:
      - {alertname: ResultOld, eval_time: 30h}
      - {alertname: ResultOld, eval_time: 38h, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_latest_run_timestamp_seconds', values: 0x5 31536000x5}
    alert_rule_test:
      - {alertname: ResultOld, eval_time: 3m}
      - {alertname: ResultOld, eval_time: 8m, exp_alerts: [{exp_labels: {}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_failed_runs', values: 0x2400}
    alert_rule_test:
      - {alertname: ResultOld, eval_time: 30h}
      - {alertname: ResultOld, eval_time: 38h, exp_alerts: [{exp_labels: {result: none}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_disk_free_bytes{disk="store"}', values: 50x5 4x20}
      - {series: 'nearjoin_disk_size_bytes{disk="store"}', values: 100x30}
    alert_rule_test:
      - {alertname: DiskLow, eval_time: 10m}
      - {alertname: DiskLow, eval_time: 20m, exp_alerts: [{exp_labels: {disk: store}}]}
  - interval: 1m
    input_series:
      - {series: 'nearjoin_release_version{release="0.4.0"}', values: 1x11600}
      - {series: 'nearjoin_release_version{release="0.5.0"}', values: 2x11600}
    alert_rule_test:
      - {alertname: ReleasesMixed, eval_time: 3d}
      - {alertname: ReleasesMixed, eval_time: 8d, exp_alerts: [{exp_labels: {}}]}
