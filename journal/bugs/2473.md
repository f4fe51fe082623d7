# 2473: `export` refuses filters that the manual gives it

**Found by.** The tester of the manual.

**How it showed.** `export entities` took only `--office` and `--min-size`, and fixed findings only `--rule` and `--office`.

**Cause.** Neither is a cluster, and nothing said what the other filters mean for them.

**Fix.** An entity goes by its own offices and size, and otherwise by any of its clusters. A fixed finding goes by the cluster that was confirmed. It has no pair, and so still no kind or score.

**Cost.** None.

**Test.** `FiltersTest.anExportOfEntitiesTakesEveryFilter` and `ShrunkClustersTest.fixedFindingsAreFilteredByTheClusterThatWasConfirmed` failed before the fix.

**What remains.** `export findings --fixed` refuses `--kind`, `--min-percent` and `--below-percent`, since a verdict stores no kinds or scores. In 46065827, `export --help` listed them without exception, while results.md gave fixed findings only `--rule` and `--office`. `ShrunkClustersTest.fixedFindingsAreFilteredByItsScoresToo` shows it.

Status: open
