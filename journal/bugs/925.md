# 925: Without a quorum, commands waited past their patience in silence, and could not find an office

Status: fixed

**How it showed.** Three of five voting hubs were stopped, and `NEARJOIN_URL` named all five. `pairs` printed nothing in the 120 seconds that it was given, even with `--patience 3s`.
`backup north` printed nothing in 100 seconds, although `north` was up. With that office's own `--url`, it saved the backup. Nothing was lost, and no answer was wrong.

**Cause.**

- A node waited a minute for a leader before it answered. The client tries every voter however short its patience, and says nothing before the second failure. So the waits added up. So did an office's and those of the voters that it asked.
- A command learnt an office's address only from the list of members, which needs a quorum.

**Fix.**

- A request states how long the node may wait for a leader, and the commands give at most 3 s of what is left of their patience. Only waits for a leader are cut. An erasure or a replacement may break off at one, and the client's next attempt goes on with it.
- A voter that answers for another node's client waits a second, since that node asks again anyway.
- The status, which needs no quorum, has each member's address. The client takes one from there, but never takes an office that it lacks for unknown.

**Measured** on real processes with the default timeouts, once each, on a busy machine. Three of five voting hubs were killed.

| Command | Ended after | With |
|---|---|---|
| `pairs --patience 3s`, twice | 6.0 s and 5.0 s | Exit 5 |
| `run --patience 10s` | 11.2 s | Exit 5 |
| `pairs` | 63 s | Exit 5 |
| `runs --patience 3s`, at an office | 5.9 s | Exit 5 |
| `backup`, with the hubs' URLs or another office's | 3.9 s and 4.0 s | The backup |

**Considered.** The client could give up on any call that has no answer within its patience. But a node that works on an erasure or holds a long poll looks the same. `members` could answer from an old roster, but `office join` builds on its answer.

**Cost.** A command bears an election for its patience only, where the node's minute used to come on top.

**What remains.** A leader that has lost its followers holds a call until it steps down. A node of an earlier release waits its minute.

**Test.** `NoQuorumTest`.
