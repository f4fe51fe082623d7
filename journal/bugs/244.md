# 244. An office obeys a revoked writer after the voter that owed it the news has restarted

**Found by** the tester of the fixes to revocation.

**How it showed.** A writer was revoked while its office was cut off, and the voter that took the revocation restarted. With the link back, the writer read a record and overwrote one.

**Cause.** The rest of [112](112.md). Who is still to be told is only in that voter's memory. A write is saved before its position report shows the old credentials, and its credential is not checked again.

**Fix.** From cluster version 2, a revocation lists the offices that have the credential in the run log (`CredentialDebts`), and whichever voter leads tries them until each has saved it. Before that, a voter that restarts tells every office once.
An office that has not heard from a voter for the patience asks before it saves or shows a record, unless it has just found itself cut off. Monitors' and auditors' revocations now go to every office as well.

A revocation that committed between a change's confirmation and its entry did not stop the change. The entry now names its credential, and the log refuses it.

**Considered.** Checking the permit after the position's report would refuse a write that is already saved.

**Cost.** One more entry for each revocation. The first such call after 30 s of quiet waits for one more exchange, or once for 3 s if the office is cut off. Revoking a monitor or an auditor exits 5 while any office is away.

**Test.** Three in `ClusterCredentialsTest`, of which the restart was the expected failure; `PermitTest`; `GivenUpCallTest.aRevocationJustBeforeItsEntryStopsAChange`. The tester's script exits 0.

Status: fixed
