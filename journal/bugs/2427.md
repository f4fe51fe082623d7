# 2427. An option with a path takes the value out of its field

**Found by** the tester of upgrades and connectors.

**How it showed.** `--date-columns deed.filed` saved a top-level field `deed.filed`. A rule on `deed` then missed a copy and reported a false pair.

**Cause.** Every path that an option named was moved to the top, as suits only ids and `--exclude`.

**Fix.** Options for spellings change the value where it stands, in JSON and Parquet.

**Cost.** Such records change at the next load. A rule that names `deed.filed` must name `deed`.

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix. Two rows that expected the move now expect the value in place.

Status: fixed
