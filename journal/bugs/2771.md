# 2771. Options missed some paths in JSON

**Found by** the tester of load, on real processes, and by a check of each option that names a field.

**How it showed.** `--number-lists properties.tax` did not stop the refusal of a feature's list. `--exclude properties.id` was ignored, and `--id-column properties.id` found nothing in an object that is no feature.
`--exclude owners.phone` left `owners.Phone` if a record had both. Of such namesakes, `--date-columns` and `--id-column` took the first, whichever was named.

**Cause.** The check of number lists sought the path in the saved record, which has no `properties`. A feature's two names for ids were kept from all options and objects. A path ended at its first find.

**Fix.** The check also looks where a feature's properties are saved. Those two names are special only as a feature's id. `--exclude` removes every find. Other options prefer the exact name, as for a table's columns, and an id with several other finds is refused.

**Cost.** A record whose nested id has an earlier namesake in another letter case gets the id that was named, which is another than before.

**Test.** Nine rows of `LoadAmbiguityTest` failed without the fix. `ParquetReaderTest.anExcludedPathGoesInEveryLetterCase` was run only with it.

Status: fixed
