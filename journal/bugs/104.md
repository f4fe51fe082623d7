# 104. `load` over large records exited 7

- **Found by:** the tester of clients.
- **How it showed:** "The answer is not JSON", and nothing was saved.
- **Cause:** Answers were silently cut at 64 MiB, and the tree parser refused long numbers.
- **Fix:** The answer is compared as it streams. Any other answer past that size is an error of its own.
- **Cost:** None.
- **Test:** `LoadGuardsTest`. It fails if the answer is read whole.
- **Script:** `clients_load_calls_large_records_damaged` exits 0.

Status: fixed
