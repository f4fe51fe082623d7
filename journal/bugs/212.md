# 212. An old edit of the founding file outranks a later move

**Found by** the tester of the operator's tools.

**How it showed.** After a restart, nodes called a voter at its last address but one.

**Cause.** Any changed address in the file counted as newer than the roster's.

**Fix.** A node remembers the addresses that the roster has left, and those are no edit. While file and roster differ, it tries the other address when one does not answer.

**Cost.** One failed call if the first guess is wrong.

**Test.** `StaleRosterTest.anEditOfTheFoundingFileDoesNotOutrankALaterMove` and `PeerChecksTest.aPeerWithTwoAddressesIsFoundAtTheSecond`. Both failed with the fix taken out. The tester's script exits 0.

Status: fixed
