# 2273. `clusters` fails for a page within the limits

**Found by** the tester of the manual.

**How it showed.** 2,200 clusters with 100 ids of 240 bytes each gave exit 9.

**Cause.** A client accepts 64 MiB of JSON, while a page is bounded in rows.

**Fix.** The command asks for 20,000 members at a time, all from one run.

**Cost.** A long window takes several calls. Under a filter by verdict, one that is given between them shifts the list, as between any two pages.

**Test.** `LongClusterPageTest`.

Status: fixed
