# 2133: A standby runs out of heap on a large manifest

**Found by.** A tester of 46065827.

**How it showed.** While an office was away, the manifest of a head with 1 GB grew to 50 MB. Its standby, with 128 MB, exited.

**Cause.** `Copy` collects a manifest in the heap, and copies it several times on the way to the disk. Nothing counts that memory.

**Fix.** The pieces go straight to the manifest's pending file, and its hash is taken in passing, also when a copy is opened, and for `status`. A patch of more than a 32nd of the heap is declined, and the head's next try sends the manifest whole. A check at a copy whose manifest is too large to read names the heap that it needs.

**Cost.** A standby with under a quarter of its head's heap may be sent whole manifests in place of patches. Each is read once more. Not timed.

**Test.** `LargeManifestTest`, which was marked as expected to fail, and `ManifestSummaryTest`, which failed before. The tester's script and its control pass.

Status: fixed
