# 181. An old file undid corrections once anything else about the load differed

- **Found by:** a later tester of clients.
- **How it showed:** A `.deletes` file beside it, another option, or gzip, and exit 0.
- **Cause:** One digest covered the options and the bytes of both files.
- **Fix:** Each file is remembered by itself, by a digest of its records and by one of its bytes. See `LoadHistory`. What 0.4.0 noted is still looked up.
- **Rejected on paper:** Bytes alone miss a file that is saved again, and would refuse the options that `load` itself advises.
- **Cost:** Where others write during a load, loading that file under other options needs `--force`. An edited file is a new file.
- **Test:** `LoadGuardsTest`. Not run on the old code.
- **Script:** The tester's script exits 0.

Status: fixed
