# 2332. Trust in an office marked its register as caught up

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** After `voter trust`, an office said that it had caught up from a witness that was down.

**Cause.** One command ran every action of trust.

**Fix.** Only a voter that waits for other voters gives up on their registers.

**Test.** `LostWitnessTest.trustInAnOfficeIsNoTrustInItsRegisterAsAWitness` failed before.

Status: fixed
