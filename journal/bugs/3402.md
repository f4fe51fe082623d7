# 3402. A million owners had "too few duplicates to learn from"

- **Found by:** a tester of 6d017de1, whose records we do not have.
- **How it showed:** Stock rules for a million owners, and learned ones for a fifth as many. A million with one public body of 5% showed the same.
- **Cause:** So many pairs agreed in each key that none was usable.
- **Fix:** A crowd keeps five probes, and each weighs as one duplicate. [The figures](../estimates.md#crowds).
- **Test:** `SuggestCommandTest.aPublicBodyHidesNoOtherOwnersDuplicates`.

Status: fixed
