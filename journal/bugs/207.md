# 207. A batch of an interrupted `load` landed late

- **Found by:** a later tester of clients.
- **How it showed:** It undid an acknowledged correction.
- **Cause:** That of bug 16.
- **Fix:** That of bug 16: every batch goes under a fencing token.
- **Cost:** None.
- **Test:** `LateWriteTest`. Not run on the old code.
- **Script:** The tester's script could no longer be set up, since it waited for a request line without a query. A copy that accepts either exits 0, and exits 1 on 0.4.0.

Status: fixed
