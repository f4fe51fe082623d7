# 3800. Trials left labels out unsaid, and counted a pair once for each rule

- **Found by:** testers and readers of 6d017de1. The count is the end of 3205.
- **How it showed:** A label of the id `" 1"` was taken for one of `1`. With `--verdicts`, nothing told of labels that were left out. For the same rules, a suggestion said 114,592 pairs and a trial 282,207.
- **Cause:** The file's cells were stripped within their quotes too. The command subtracted the labels used, verdicts included, from those that it had sent. A trial added up its rules.
- **Fix:** A quoted id is taken exactly. The voter counts `labels_left_out`, and the command counts repeats apart. A trial [counts pairs of records](../estimates.md#a-trials-pairs).
- **Test:** `LabelsFileTest.anIdKeepsItsSpacesWithinQuotes`, `SuggestCommandTest.aTrialMeasuresRulesByAFileByAnswersAndByVerdicts`, `TrialsTest.aPairThatSeveralRulesFindCountsOnce`.

Status: fixed
