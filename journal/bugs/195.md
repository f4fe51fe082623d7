# 195. A null word with a comma dropped other values

- **Found by:** a later tester of clients.
- **How it showed:** `--null 0,00` dropped every `0`.
- **Cause:** Lists were split at every comma, also in sync.json.
- **Fix:** `\,` is a comma within an item. An element of a JSON list is one item. `--null` refuses a bare comma between digits.
- **Cost:** `--null 0,9999` must be written as two options.
- **Test:** `LoadAmbiguityTest`. Only the script covers sync.json. Seen to fail on 0.4.0.
- **Script:** The tester's script exits 0.

Status: fixed
