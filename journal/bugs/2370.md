# 2370: A leader that reaches no office keeps the lead

**Found by.** Ourselves, by looking for [2132](2132.md) elsewhere.

**How it showed.** A voting hub that led was cut off from the offices alone. The run missed its deadline, though two other voters reached everybody.

**Cause.** Only the voters decide who leads, and they still heard it.

**Fix.** Once a run has waited a minute, the leader has the other voters call a few of the awaited offices (`CutOffLeader`). If one of them reaches an office that it cannot, it hands the lead on.

**Cost.** Up to four small calls from each voter, at gaps that double from a minute to half an hour. It needs cluster version 4.

**Test.** `CutOffLeaderTest`, which failed before.

Status: fixed
