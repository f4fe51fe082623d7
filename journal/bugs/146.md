# 146. After a bulk correction, each id scans all dead versions

Found by: the stress tester.

How it showed: a run stood in `publish`, and a worklist never arrived.

Cause: `LogIndex` searched every death since the cutoff for each id.

Fix: `DeathsById` chains deaths by their id's hash. The leader's search for an id through all its pages had the same fault, and is one sorted array now.

Cost: about 6 bytes of heap for each dead version.

Test: `DeathsByIdTest` counts the deaths that a search looks at. The leader's sorted array has no such test. Both scripts exit 0.

Status: fixed
