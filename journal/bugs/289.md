# 289. An erasure is called complete while a former voter keeps the record

**Found by** the search of every file after random histories.

**How it showed.** After a `voter replace`, an erasure said that no node's disk held the text. The former voter, still a member, had its words in `results` and a note on it in `run-log`.

**Cause.** Only the present voters and owners were asked. The manual listed those files among what stays, and the simulation's search left them out.

**Fix.** Every other member is asked for a voter's folders, and the receipt names them. From cluster version 2 the run log lists the offices that have lost a role. Those must answer, and drop the office's signatures as owners do. The simulation now searches all of every member's files.

**Cost.** One call to each member, and up to 20 s if one is silent. After a replacement, erasures exit 5 until those folders are deleted. An office that lost its role under 0.4.0 is passed over while it is away.

**Test.** `ErasedHistoriesTest`, both of whose seeds failed without the fix, and one in `EraserTest`. There is no script.

Status: fixed
