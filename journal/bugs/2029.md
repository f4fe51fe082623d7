# 2029. Where one witness is needed, a lost hub was never replaced

**Found by** a tester of 46065827, with real processes.

**How it showed.** After one restart of the office, every run waited for that hub.

**Cause.** The hub served as a reserve. The leader did not watch those, and their choice ignored suspensions.

**Fix.** The leader watches reserves too, and judges a change by the panels that it gives. From cluster version 4 on, suspended members are the last reserves.

**Cost.** A probe of each reserve every minute.

**Test.** `LostWitnessTest.whereOneIsNeededASilentSpareIsReplacedToo`.

Status: fixed
