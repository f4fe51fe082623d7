# 2128: One call with many partners ends the asking office

**Found by.** A tester of 46065827. 100 drafts, each with 1,000 partners under each of ten rules, exhausted an office of 256 MB.

**Cause.** `Asker` holds every partner of a call, `CheckEndpoint` copies them, and neither reserves heap first.

**Fix.** None tried. A refusal alone would fail `check`, which chooses its own batches. The answer should be streamed or spilled to disk.

**Test.** `StrainedChecksTest.anOfficeOutlivesACallWithManyPartners`, expected to fail. In a JVM of its own, which all its nodes share, one draft is answered and 100 exhaust the heap. It leaves out the HTTP endpoint.

Status: open
