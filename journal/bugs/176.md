# 176. `enrol` cannot be repeated after its last check

**Found by** the tester of access.

**How it showed.** The repeat made new keys, and reported a theft.

**Cause.** The keys of the first try were forgotten before the check.

**Fix.** The folder notes which token filled it, and a repeat only checks again. The advice for a folder of another cluster now keeps the keys.

**Cost.** One small file.

**Test.** `EnrolmentTest.anEnrolmentThatFailedItsLastCheckCanBeRepeated`. It failed with the fix taken out. `access_enrol_cannot_be_repeated` exits 0.

Status: fixed
