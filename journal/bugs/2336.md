# 2336. A retired hub's name could become an office

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** The join was accepted.

**Cause.** The log kept no trace of a retired member's kind.

**Fix.** It keeps the names of hubs that retire at cluster version 4.

**Test.** `ForgottenOfficesTest.aRetiredHubsNameIsNotGivenToAnOffice` failed before.

Status: fixed
