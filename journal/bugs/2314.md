# 2314: A linked record was said to have no duplicate

**Found by** a tester of 46065827, in Chromium. Its look-up gave no way to its entity.

**Cause.** The look-up knew only pairs.

**Fix.** It also reads the run's entities, names such records under `linked`, and the page leads to them.

**Cost.** A new field in the answer.

**Test.** `EntitiesPageTest`.

Status: fixed
