# 2446. `--number-lists` ignores a path

**Found by** the tester of the fixes of load and verdicts. With `--number-lists deed.tax`, the file was still refused.

**Cause.** The check for outlines (2085) knew only top-level fields.

**Fix.** It judges a copy of the record in which each named path is a field of its own.

**Cost.** Such a record is parsed once more. The load still notes that the top-level field has many decimal numbers.

**Test.** Two rows of `LoadAmbiguityTest`, not seen to fail without the fix.

Status: fixed
