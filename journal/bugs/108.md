# 108. With `--json`, some errors were plain text

- **Found by:** the tester of clients.
- **How it showed:** Bad arguments and a failed source were text, and `sync --config` printed several values.
- **Cause:** Those paths never looked at the option.
- **Fix:** Mistakes in arguments are reported as JSON. `sync --config` prints one value for a round, and ends with the first failure as an error.
- **Cost:** The JSON of `sync --config` has another shape.
- **Test:** `MainTest`, `SyncSqliteTest`. The first fails if mistakes in arguments are reported as text.
- **Script:** `clients_json_errors_are_not_json` exits 0.

Status: fixed
