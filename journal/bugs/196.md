# 196. With `--url`, an office's unread file was skipped with exit 0

- **Found by:** a later tester of clients.
- **How it showed:** The office had no records.
- **Cause:** Only the given nodes counted as offices.
- **Fix:** The members count too.
- **Cost:** A writer's credential cannot list them, and knows only the nodes that it is given. With another credential, a folder that holds other files too needs the list of members.
- **Test:** `LoadCommandTest`. Not run on the old code.
- **Script:** The tester's script exits 0.

Status: fixed
