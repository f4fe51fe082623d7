# 2133: A standby runs out of heap on a large manifest

**Found by.** A tester of 46065827.

**How it showed.** While an office was away, the manifest of a head with 1 GB grew to 50 MB. Its standby, with 128 MB, exited.

**Cause.** `Copy` collects a manifest in the heap, and copies it several times on the way to the disk. Nothing counts that memory.

**Fix.** None tried yet. The pieces should go straight to a file, and whoever reads a whole manifest should check the heap first.

**Test.** `LargeManifestTest` is marked as expected to fail. A JVM of its own, with 48 MB, runs out of heap on a manifest of 20 MB.

Status: open
