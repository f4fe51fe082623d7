# 2020. A copy of a hanging office took writes once its link came up

**Found by** a tester of 46065827, with real processes.

**How it showed.** It acknowledged writes for 39 seconds, and the real office then counted as having lost them.

**Cause.** Its first try to have its address checked had failed, which excused it as cut off, although voters answered afterwards.

**Fix.** An office that has checked in writes only once another node has found it at its address. The check-in asks for that itself.

**Cost.** One more call in such a check-in.

**Test.** `WitnessesTest.aProcessThatReachesTheVotersWritesOnlyOnceOneHasFoundItAtItsAddress`.

Status: fixed
