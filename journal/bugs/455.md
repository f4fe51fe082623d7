# 455. Voters hold an election whenever their heartbeats rest

**How it showed.** With one ordinary office away for 120 s, a night of 440,000 records in 12 offices moved over three times a calm one's bytes. We had expected the join's retries or the interim result.
Counting at the interfaces every 10 s showed instead that the traffic among the voters fell silent, and then jumped: under the deployed timeouts at the same second in two runs.

**Cause.** A run that has offered its interim result lets the [heartbeats rest](../nights.md#idle-traffic): a follower repeats the last one to itself. It stopped doing so whenever anything asked for the leader's *name*,
and the verdicts' keeper of every follower asked for that at each turn. The leader was not told, rested on, and was voted out. Each new leader asked every office and owner for everything again, and began its pauses for the absent office from the shortest.
By the code, an idle cluster had those elections too.

**Fix.** A follower ends the lull when it submits an entry, as a read also does. That entry wakes a living leader.

| Timeouts | Before: calm night, with the office away | After |
|---|---|---|
| Of `cluster up` | 105 KB, 331 KB: 3.2 times | 120 KB, 164 KB: 1.36 times |
| Deployed | 116 KB, 176 KB and 163 KB: 1.5 and 1.4 times | 121 KB, 151 KB: 1.26 times |

Each is one run. Calm nights under the first timeouts moved 105 to 122 KB, in clusters with different leaders, so compare only within a cell of the table.
What remains is the second wave of messages, new connections, heartbeats until the lull begins, and about 19 KB of refused connections to the absent office.

**Cost.** None.

**Test.** `RatisRunLogTest.aFollowerThatNamesItsLeaderDoesNotEndTheLull`.

Status: fixed
