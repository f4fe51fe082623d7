# 286. An empty `.gz` file loads as no records

**Found by** the last tester of the clients.

**How it showed.** A download that broke off in its first two bytes gave exit 0.

**Cause.** Gzip was known by its magic number alone.

**Fix.** A file with such a name and only a part of that number is cut short.

**Cost.** A `.gz` file of no bytes that was meant as no records now exits 2.

**Test.** `LoadGuardsTest.aPackedFileThatEnds...`. Seen to fail without the fix. There was no script.

Status: fixed
