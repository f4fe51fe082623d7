# 102. `load` could never finish over a thin link

- **Found by:** the tester of clients.
- **How it showed:** Every batch of 4 MiB timed out.
- **Cause:** The JDK's request timeout counts the whole upload.
- **Fix:** `SilenceWatch` ends an attempt only when nothing has moved. During a silence it asks the node, over another connection, how much of the call has arrived. A download that the node is still working on gets ten silences.
- **Rejected on paper:** Watching the sender alone is not enough, since socket buffers swallow megabytes. Any answer to a probe as progress would wait for ever on a dead connection.
- **Cost:** Three optional headers in the API. A stuck download is given up after ten minutes, not one.
- **Test:** `SilenceWatchTest`, `LongUploadTest`. The first fails if the node's answers to probes are ignored.
- **Script:** `clients_load_never_ends_on_a_thin_link` exits 0, and so do the scripts of bugs 147 and 163.

Status: fixed
