# 256. `load` gives a JSON record another id once any option is added

**Found by** the last tester of the clients.

**How it showed.** Ids with spaces at an end were saved a second time, without them, under `--null`.

**Cause.** Without options a record was saved as it stood, and with any it went the way of a table's row.

**Fix.** A record's own `id` stays as written under every option but a prefix, which has always dropped the spaces.

**Cost.** Whoever loaded such ids with options under 0.4.0 has them without spaces, and must trim them in the file.

**Test.** `LoadAmbiguityTest`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
