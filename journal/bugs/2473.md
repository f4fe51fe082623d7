# 2473: `export` refuses filters that the manual gives it

**Found by.** The tester of the manual.

**How it showed.** `export entities` took only `--office` and `--min-size`, and fixed findings only `--rule` and `--office`.

**Cause.** Neither is a cluster, and nothing said what the other filters mean for them.

**Fix.** An entity goes by its own offices and size, and otherwise by any of its clusters. A fixed finding goes by the cluster that was confirmed. It has no pair, and so still no kind or score.

**Cost.** None.

**Test.** `FiltersTest.anExportOfEntitiesTakesEveryFilter` and `ShrunkClustersTest.fixedFindingsAreFilteredByTheClusterThatWasConfirmed` failed before the fix.

**What is no bug.** `export findings --fixed` refuses `--kind`, `--min-percent` and `--below-percent`, since a verdict stores no kinds or scores. For a while we listed that as open. But the manuals of 0.5.0 and 46065827 both say that fixed findings "take only `--rule` and `--office`", so nothing promised more, and `--help` now says so too. The command gives the reason and no list: `ShrunkClustersTest.aFilterByKindOrScoreIsRefusedForThemAndNotIgnored`.

Status: fixed
