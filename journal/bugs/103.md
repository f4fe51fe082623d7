# 103. A `noexec` temporary folder stopped `sync` and `pairs`

- **Found by:** the tester of clients.
- **How it showed:** A stack trace, and exit 1 or 8.
- **Cause:** zstd and SQLite unpack machine code there, and only the node had a fallback.
- **Fix:** `NativeCode` points both to `~/.cache/nearjoin` if programs cannot run in the temporary folder, or says which folders failed.
- **Cost:** None.
- **Test:** `MainTest`, for the choice of folder. Only the script mounts one `noexec`. It fails if the first folder is always taken.
- **Script:** `clients_noexec_tmp_stops_sync_and_pairs` exits 0.

Status: fixed
