# 2216. Replacing a dead witness stopped writes at every office

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** All nodes lost power, and one hub stayed down. The offices wrote on, until a spare took that hub's place.

**Cause.** The first fix of [2010](2010.md) demanded complete evidence of any office with a former panel. Witnesses that have restarted cannot give that without the dead one.

**Fix.** For writes, it is enough that a former panel's absent witnesses are too few to have held a write by themselves. Cutoffs wait as before ([2026](2026.md)).

**Cost.** If an office and a witness both go back while a second witness is down, the office writes until that one returns, as it does without a former panel. No run completes meanwhile.

**Test.** `LostWitnessTest.aStandInStopsNoWritesAtAnOfficeThatStartedWithoutTheSilentWitness`.

Status: fixed
