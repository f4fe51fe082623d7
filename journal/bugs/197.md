# 197. A `json` column in an id is saved as Java's text

**Found by** the tester of the clients.

**How it showed.** Ids held the name of a class.

**Cause.** An id's part was any value's `toString`.

**Fix.** A JSON string or whole number gives its text. Any other value, or an array, makes a bad row.

**Cost.** Such ids change.

**Test.** `SyncPostgresTest.aJsonValueInAnIdIsItsTextOrItsDigits`. It fails without the fix. The tester's script exits 0.

Status: fixed
