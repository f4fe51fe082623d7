# 400. An erasure of unlisted notes is complete while voters of 0.4.0 keep them

Found by: reading the code, and then a trial with one of three voters upgraded.

How it showed: `--unlisted-notes` erased a note, and the receipt was complete. Release 0.4.0 keeps erased notes in its run log. The trial could not show the text there: its search did not find it before the erasure either.

Cause: such voters were named only if the record was known to have been judged, which an unlisted note cannot tell.

Fix: they are also named whenever unlisted notes are erased. The erasure stays open, so its repeat after the upgrade drops those entries.

Cost: with that option, no receipt is complete until every voter is upgraded.

Test: `EraserTest.aVoterOfTheLastReleaseIsNamedIfTheRecordWasJudged`, which failed before the fix.

Status: fixed
