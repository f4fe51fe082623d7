# 198. A lone surrogate in a `.json` file was saved as `?`

- **Found by:** a later tester of clients.
- **How it showed:** The record `lot?` was replaced.
- **Cause:** The escape was undone, and encoding then put `?`.
- **Fix:** It is escaped again, so that the record's parser refuses it.
- **Cost:** None.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** The tester's script exits 0.

Status: fixed
