# 2111: Rules that are renamed at the upgrade mix their verdicts

**Found by.** A tester of 46065827.

**How it showed.** Two rules were renamed between the last run of 0.5.0 and the next. Each got both rules' verdicts.

**Cause.** A renamed rule is known by the digest of its settings, which included the tokeniser's revision.

**Fix.** As in [2109](2109.md). Verdicts were never copied, so those of a cluster that met this are sorted out too.

**Cost.** See 2109.

**Test.** `UpgradedAnswersTest.aRevisionOfTheTokeniserIsNoChangeOfRules`. The tester's script waited for cluster version 3 exactly, so it was rerun with a copy that takes 3 or more.

Status: fixed
