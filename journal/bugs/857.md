# 857: A cluster whose entities are lost passes its health check

Status: fixed

**How it shows.** With `entities/` deleted on all voters, runs complete without entities, and `status --check` exits 0. No release had this.

**Cause.** The reason was only a line of advice.

**Fix.** It is a warning of the leader's, until a run has entities again.

**Tests.** `EntitySimulationTest.pairsGoOnWhileTheEntitiesAreLostAndIdsReturnWithTheirFiles`.
