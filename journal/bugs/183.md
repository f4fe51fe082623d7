# 183. `--decimal-comma` multiplies typed numbers

**Found by** the tester of the clients.

**How it showed.** A numeric 1.250 became 1250.

**Cause.** A value lost its type before the spelling rules saw it.

**Fix.** Typed numbers, also in arrays, reach `Columns` as `Numbers`, which that rule leaves alone.

**Tried or considered.** As JSON numbers they would have changed every saved record.

**Cost.** None.

**Test.** `SyncContract.theDecimalCommaIsForTextAndNotForTypedNumbers`. It fails without the fix. The tester's script exits 0.

Status: fixed
