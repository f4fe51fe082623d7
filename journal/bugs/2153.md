# 2153. Changes to links leave no entry in the trail

**Found by** a tester of 46065827.

**How it showed.** Two auditors added and withdrew a link, and neither name was in the trail.

**Cause.** Only the changes that need an admin were noted.

**Fix.** The two routes for links ask to be noted, without their body, which has the note.

**Cost.** Two entries for each change of a link. A route that needs no admin must still ask to be noted.

**Test.** `TrailOfEveryCallTest.aLinkHasNoHistorySoItsChangesAreInTheTrailWithoutTheNote`.

Status: fixed
