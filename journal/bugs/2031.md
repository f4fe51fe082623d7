# 2031. No hub could enrol in a cluster that was founded under postings

**Found by** a tester of 46065827, with real processes.

**How it showed.** The protocol had been changed, but `enrol` refused the hub, and every office after it.

**Cause.** The newcomer's founding file put the present members under the first day's protocol.

**Fix.** With hubs it says signatures. So does a later founding of such a cluster.

**Cost.** None.

**Test.** `EarlyEnrolmentTest.aHubEnrolsOnceTheClusterHasLeftItsFirstProtocol`.

Status: fixed
