# 2430. New indented JSON is taken for an old file

**Found by** the tester of upgrades and connectors.

**How it showed.** An export in which two records had exchanged a value was refused with exit 9.

**Cause.** The digest of a file's lines ignored their order, and there a line is only a field.

**Fix.** For JSON the order counts. A sorted copy is still known by the digest of its rows.

**Test.** `OldFileTest.indentedJsonWhoseRecordsExchangeValuesIsNew`.

Status: fixed
