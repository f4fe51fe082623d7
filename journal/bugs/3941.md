# 3941. Suggested rules pair a firm's branches

- **Found by:** measuring [estimates](../estimates.md) on 60,000 generated owners with branches.
- **How it showed:** 0.279 of the pairs were right.
- **Cause:** The model has no class for branches. With one name and phone, they are field for field one owner with many addresses.
- **Fix:** None yet. It waits for the redesign of the owners' rules. `trial --ask` shows the low precision.
- **Test:** `SuggestCommandTest.suggestedRulesKeepAFirmsBranchesApart`.

Status: open
