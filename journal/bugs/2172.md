# 2172. Under rules, a trial's options can have no effect

**Found by** a tester of 46065827.

**How it showed.** `trial --threshold 0.7` tried a rule at its own 0.9.

**Cause.** Settings only fill in what a rule leaves out.

**Fix.** A trial refuses a setting that every rule overrides.

**Cost.** Such a call now gets 400.

**Test.** `TrialCommandTest.anOptionThatEveryRuleOverridesIsRefused`.

Status: fixed
