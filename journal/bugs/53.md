# 53. Quick keys replace the verdict just saved, and skip the next cluster or partner

**Found by** the tester of the review page.

**How it showed.** In a steady rhythm, one cluster was saved twice and the next passed over.

**Cause.** Keys were live again once the address was set, but the old pair stayed judgeable until `hashchange`, and within one cluster until the next pair arrived.

**Fix.** A key counts only if the pair on show has arrived and was loaded for the present address (`pairOnShow`), and no dialog is open.

**Cost.** A key that comes too early is dropped.

**Test.** `KeysTest` holds back each answer of a step in turn, and presses a key between the change of address and its event. It fails on the old page. There is no script.

Status: fixed
