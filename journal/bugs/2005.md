# 2005. A replaced voter was excused in panels that it served later

**Found by** a tester of 46065827, with real processes.

**How it showed.** A former voter stayed on as a spare witness, and was down when an office and its other witness went back. The office did not wait for it, and a run was complete without 20 writes.

**Cause.** The run log had one set of excused voters for all panels.

**Fix.** From cluster version 4 on, a replacement marks the former panels of that moment, and no others.

**Cost.** At the upgrade the old set is dropped. An office that has been away since a replacement may then wait for that voter, until it is retired.

**Test.** `WitnessChoiceTest.aReplacedVoterIsNotExcusedInAPanelThatItServesAfterwards`.

Status: fixed
