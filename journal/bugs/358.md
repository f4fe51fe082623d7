# 358. A record that is corrected in the night in which another office of its cluster retires is never fixed

Found by: the tester of the core.

How it showed: one record of a confirmed cluster of four was corrected, and another's office retired before the next run. The finding vanished.

Cause: no record was compared once any judged office had retired or accepted a loss, in that night or an earlier one.

Fix: the records of the other offices are compared. In the night of the retirement or loss, one is fixed if it was deleted, or if it has lost its matches among them and was either edited or had no other partner.
An untouched record that may still match the one that has gone is not. Nor is an edited one that had no other partner, since nobody can compare the two.

Cost: in such a night, the other offices send the token hashes of each parted verdict's records for two cutoffs, 8 bytes a token.

Test: `FindingsTest.aRetirementFixesOnlyTheRecordsThatWereCorrectedInItsNight`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
