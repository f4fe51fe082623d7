# 1000. After the loss of all voters, runs completed without the offices that had joined later

**Found by** the README's list of known issues, and shown with real nodes in one JVM.

**How it showed.** Three voting hubs lost their disks. After `voter found --anew`, a run was complete with the founding file's offices alone. So it was after a plain `voter found` while those offices were down, and after `voter restore` of a backup from before a join.

**Cause.** The members were known only to the run log. Offices hold a roster, but a founding of several voters read just its version and voters. The new log's roster then replaced it, and the last evidence was gone.

**Fix.**

- An office notes, on both disks, each office that leaves its roster, and names those with its cutoff (`DroppedOffices`). The leader strikes out those that are retired or in the run. Any other fails the run.
  A leader that sends an office the roster asks for the cutoff again, since only then does the office know what is missing.
- A join is told to the other offices at once. Before, they heard of it at the next run.
- `--anew` takes over the members of the newest roster that it finds, under a new version.
- A voter keeps its roster beside its key once an office has joined. So the copy outlasts both disks, and is in the configuration's backup.

| Considered | Why not |
|---|---|
| Refuse the founding until every office has answered | One of 600 is always away, and one that is gone cannot be retired before the founding. Nor can a first founding wait for founders that enrol later |
| Only take the newest roster at the founding | It misses the offices that are silent just then, and a log that goes back without a founding |
| Let an office have the voters log the forgotten members again | Any member's key could then admit members |
| Let the run wait, as for an absent office | A run's offices are fixed when it begins. After the join it would have completed without the office |
| Take over members at a restore too | A member's old roster would bring back offices that the backup has retired. The run names what is missing |

**What remains.** If no node of the new log has any copy of a roster with the office, the founding is just as on the first day. Only the forgotten office knows better. It calls within six hours, stops taking writes, and `status` names it.
An office that the backup has as retired, and that has joined again since, is left out too ([1120](1120.md)).

**Cost.** One byte in each cutoff. A call to each office for a join, and one more after a retirement. A retirement that the voters lose before the next run must be repeated, by `office join` and `office retire`.
After `--anew` the roster counts as newer than any backup. A restore that follows it so keeps a retired hub of the founding file, which must be retired again. A restore alone does not.

**Test.** `ForgottenOfficesTest`. Six of its cases failed before. Four more show that a retirement holds up no run, or only until it is repeated.

**Since then.** `DroppedOffices` has given way to [lost rosters](../lost-rosters.md), which cover witnesses and revocations too, and end the costs above. What remains is [2013](2013.md).

Status: fixed
