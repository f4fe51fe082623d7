# 2334. A member's made-up roster can revoke

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** Another cluster's roster, handed in as a former one, revoked a credential and a certificate.

**Cause.** The log cannot tell a lost roster from an invented one.

**Fix.** The key of [2333](2333.md) protects credentials that were added at cluster version 4.

**What remains.** Certificates and older credentials have no such key. Rosters could be sealed with a secret of the log, but a new founding loses that, and would then revive stolen keys.

That takes a member that lies, which is outside the [fault model](../../docs/promises.md#fault-model). Its word can only revoke, and never grants a right. The same member could lie about its records.

**Test.** `RecalledRevocationsTest.norDoesARosterOfItsOwnMaking` failed before.

Status: outside the fault model
