# 2338. Damage on a mirror was found only at a start

**Found by** reading the code.

**How it showed.** It was not seen. Later damage to the same frame of the store would have lost its records.

**Cause.** A read stops at the first intact copy.

**Fix.** A running office reads both copies once a day, and mends each from the other.

**Cost.** Both logs are read daily. The time was not measured.

**Test.** `RecoveryTest.aScrubMendsAnyByteOfEitherCopyWhileTheStoreIsOpen`, which needs the new method. The daily timer has no test.

Status: fixed
