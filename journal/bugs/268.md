# 268. After a move, the office's former machine acknowledged writes

**Found by** the tester of the operator's tools.

**How it showed.** A machine hung, its office was enrolled elsewhere, and it woke. It took two writes and lodged its position, so that the real office seemed to have lost them.

**Cause.** A node checked only at its start that it is the process at its address.

**Fix.** It checks again when the roster gives the office another address, and takes no writes until then. A position report names the roster's version, and a voter logs none from an older roster.
For an address that has passed to another machine, a node also checks before a report if its last check is older than the patience, and waits a second for the answer.

**Cost.** By arithmetic, two more calls every 30 s for an office that is writing, and two more round trips for the first write after a pause.
A former machine that reaches no voter still takes writes, like any office that is cut off. So does one whose address has passed to a machine that is down.

**Test.** `LodgedPositionsTest.aFormerMachineThatMissedItsOfficesMoveLodgesAndAcknowledgesNothing`, and the one after it. The script exits 0.

Status: fixed
