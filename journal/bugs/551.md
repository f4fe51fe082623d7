# 551. An old file of deletions removed a newer record at an office that 0.4.0 had loaded

**How it showed.** An unknown `.deletes` file deleted a record that had been written since, with exit 0 and without `--new-files`.

**Cause.** The guard doubted a deletion only if the log showed an earlier one of that id, a guess that [322](322.md) left. But 0.4.0 did not log the deletion of an absent id, which may have been given to a record since.

**Fix.** Every change but the addition of an id that was never deleted needs the option.

**Cost.** At such an office a nightly file of deletions needs the option too, as its file of records does.

**Test.** `LoadGuardsTest.noOtherRowMakesAFileNewAfterRelease040` and `deletionsThatRelease040MayHaveLoaded...`.

Status: fixed
