# 3206, 3403. A suggestion promised a precision that it could not know

- **Found by:** testers of 6d017de1.
- **How it showed:** "100% are right" for pairs that were mostly branches of national bodies, and 98% for a true 81%.
- **Cause:** The figure was the model's belief about its own choices.
- **Fix:** A suggestion gives no precision or recall. It says how many pairs lie in crowds, and points to `trial --ask`. [The figures](../estimates.md).
- **Script:** `users-3201-3206.sh` looks for the old sentence. A copy printed the explanation's last lines instead.
- **Test:** `SuggestCommandTest.suggestedRulesFindMisspeltOwnersAndNotTheirRelatives`.

Status: fixed
