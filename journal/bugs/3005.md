# 3005. A record that still matches under the confirmed settings is listed as fixed

**How it showed.** Two equal records were confirmed at 0.8. After a run at 0.9, one was edited to a score of 0.85, and both were fixed.

**Cause.** Since [383](383.md), records were compared under the settings in which the verdict last held.

**Fix.** [A finding follows from the present](../findings-from-the-present.md). Under a higher threshold than the confirmed one, only a deletion is a fix.

**Test.** `FindingsTest.anEditThatOnlyAStricterThresholdPartsIsNoFixThoughTheVerdictHeldUnderIt`, and `VerdictModelTest`, which holds every fixed record to the definition.

Status: fixed
