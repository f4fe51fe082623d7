# 107. A long bulk write with a bad line got a broken connection

- **Found by:** the testers of clients and of access.
- **How it showed:** No answer arrived if over 64 MiB followed the line.
- **Cause:** The rest of a body was read only that far, and not at all after `Expect`.
- **Fix:** For a caller with a credential it is read to its end, also after `100 Continue`.
- **Cost:** The request keeps its slot meanwhile.
- **Test:** `LongUploadTest`. Seen to fail on 0.4.0.
- **Script:** `clients_long_bulk_write_hides_its_bad_line` and `access_bulk_write_refusal_never_arrives` exit 0.

Status: fixed
