# 109. `--patience 3s` waited two minutes for a paused office

- **Found by:** the tester of clients.
- **How it showed:** Exit 5 after 122 seconds.
- **Cause:** Silence was always allowed 60 seconds, and patience was counted only afterwards.
- **Fix:** A node that answers no probe is given the patience, but at least 6 seconds, and that time counts.
- **Cost:** By default a frozen office is given up after 60 seconds, not 120.
- **Test:** `SilenceWatchTest`. It fails without the fix.
- **Script:** `clients_patience_ignored_for_a_paused_node` exits 0.

Status: fixed
