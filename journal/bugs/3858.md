# 3858. An office that starts cut off holds its first reads for half a minute

- **Found by:** restarting an office that could reach no other node.
- **How it showed:** The first read got its 503 after 29 s, and the next at once. A client with a shorter timeout misses the advice to use `voter trust`. Nothing is lost or answered wrongly.
- **Cause:** After a start, `WriteGate.requireOpen` waits for a voter's first answer for up to `patience_ms`. Only then does the office count as cut off, and give that advice.
- **Fix:** None has been tried. A shorter wait alone would refuse reads that a slow link now only delays, and the refusal would lack the advice.
- **Test:** `CatchingUpTest.oneThatStartsCutOffRefusesBeforeAClientGivesUp`.

Status: open
