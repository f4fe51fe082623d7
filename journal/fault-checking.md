# How the promises are checked under faults

## The problem

The failures that matter are silent: a run that looks complete and lacks pairs. A test that knows the
protocol shares its author's blind spots, and this protocol was replaced once while the tests were
being written. So the verdict had to come from what clients see, and from nothing else.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The right answer | Brute force over token sets that the script knows by construction. | The product's oracle: it shares the tokeniser, and the cutoffs fall in the middle of a day's writes. |
| Which writes a cutoff covers | One writer an office, and no two edits alike, so the nth edit has sequence number n however often it is retried. | A search over the orders of concurrent writes: slow, and a lost write can hide in it. |
| Where to strike | Each kind of message or sync has the same chance in a night, at a turn drawn from the seed. | A random message: heartbeats and reads take nearly all the strikes. A list of steps: it misses the routes that only recovery uses, and the next protocol's. |
| The run log | The real Ratis, over the network in memory. | A fake in one thread: exactly repeatable and much cheaper, but every fault found below was in or around Ratis. |
| Partitions of real processes | A relay before each node, which holds either direction. | Packet filters: they need root. |
| Switching a safeguard off | Calls are cut out of a second copy of the bytecode. | A flag: it would ship. |

The price of real threads is that a seed does not fix the interleaving. Seed 374 failed both times it
was run; the faults behind seeds 526 and 22095 needed directed tests.

## What it found

No scenario has given a wrong result, a lost write or a stale read. Ten faults left a healed cluster, or a replacement, stuck, and [more were found later](#aiming-at-replacements-and-snapshots):

| Seed | What happened | Cause | Remedy |
|---|---|---|---|
| 11, 97 | A voter with a damaged log file never came back. | It waited for an operator. | It sets the folder aside and returns as an empty disk. |
| 73 | A restarted voter never found the leader. | The term that it had to assume was above the leader's, and the leader was never told. | Its refusal names the term. |
| 100 | Replacing a voter never finished. | The leader was to leave, and its hand-over did not take. | It hands over to a named successor. |
| 526 | A first leader, cut off at once, never caught up. | Given no previous entry, a Ratis 3.3.0 follower commits one index too far: here its own, different entry 0. | Such a request's commit index is capped at what it carries. |
| 374, 832 | A voter spun on a core, and could not be closed. | Its first log file was gone, or unreadable. Ratis checks for gaps only between files. | The first readable entry is checked against the snapshot. A first fix went by file names, and 832 slipped past it. |
| 601 | Nobody could be elected. | Restarted voters refused any log shorter than the longest that they had seen, and its only holder was then wiped. | A later round of all voters may lower that floor, unless it was committed. |
| 22095 | Nobody could be elected after a replacement. | One voter had missed it, and another's rolled-back disk forgot it. Only the new voter met their floor, and Ratis refuses a candidate that its own log does not name. | The floor casts that vote; see [voter admission](voter-admission.md). |
| 40112, with a voter replaced every night | A former voter could not be given a seat again. | A Ratis leader that is elected during a removal keeps its sender to the removed voter, and fails an assertion when it is added. | That leader steps down. A first fix looked for two senders, but the second is never added. |
| 24389 | Nobody was elected for a minute, after the newcomer took the lead, began to remove the leaving voter, and had its disk rolled back. | Two of four voters had logs whose newest configuration leaves them out, and Ratis casts no vote after a start on such a log. Four more tries of the seed passed, but nodes started on its folders stuck again. An old roster and a loop of restarts were wrong guesses. | The floor casts that vote too. The same folders then elected a leader. |
| 146 and 119, once each | A new voter never caught up. | The leader's first purge fell between Ratis's check for a snapshot and its retried read of entry 0. Its sender to the new voter died, and Ratis replaces senders only to seated voters. An idle leader then finds nobody lagging and seats the voter (146); a busy one never looks at the change again (119). | A leader without a sender to such a voter gives up the lead. The first fix covered only the idle leader, and seed 119 failed on it. `AdditionTest` has both. |

The first three were found while the join was still the plain protocol.

## The second check

The finished system was checked again, with the tests' own history read first.

| Change | Verdict |
|---|---|
| A later round lowers a floor | Sound. A committed entry stays on another voter's disk, so no full round reports less unless a majority has lost it. The term is never lowered. |
| A simulated power cut puts the run log's folder back | As strict: it drops only what was written after the cut. |
| A killed process is polled | As strict: the wait ends on the same event. |
| `Sets.randomDay` draws offices differently | As strict. The old draws give exact results too; two cases failed because their fault never struck. |
| Members change while faults strike | Stricter. |
| Readers rest at random | Weaker: 4.5 times as long on average. The mean is back at one pause. |
| The store's crash test went from 100 seeds to 50 | Weaker. Back at 100. |
| A story truncated the first log file where it had deleted it | It lost a case. It now does both. |

Two holes were closed. No read was sure to fall between a publication and the healing, where a stale answer would show; every reader now makes one.
And real processes were struck only early in a night: with 100 offices the first night's faults came within 17 s, and its run began at 34 s. A second round now starts with the run.

| 100 processes, four nights under faults and a quiet one | Faults | Edits | Runs | Full reads | Most pairs | Broken promises |
|---|---|---|---|---|---|---|
| Seed 1, before the remedy for 22095 | 48 | 62,094 | 4 complete, 1 failed in an outage | 410 | 736,500 | 0 |
| Seed 2, at 97e1699 | 29 | 51,381 | 4 complete, 1 failed in an outage | 412 | 476,749 | 0 |
| Seed 3, at 3aa7bf5, three nights | 36 | 61,881 | 2 complete, 2 failed in outages | 254 | 619,864 | 0 |
| Seed 4, at 6eb89de | | 62,420 | 5 complete | 378 | 1,239,723 | 0 |

Simulation seeds 23,001 to 24,800 gave no wrong answer, and 24389 got stuck. So did one of 300 more in which a voter was replaced every night. The last three stuck cases all
involve a replacement, so that is where to look next.

## Aiming at replacements and snapshots

A plain scenario replaces a voter on one later night in seven, and its log is too short for a snapshot, though a real log always has one. So scratch copies of the
simulation were skewed: 4 to 6 nights with a replacement on each later one, few records, and a chance of 0.2 in place of 0.05 for the control plane's steps. A second copy also took
a snapshot every 24 entries, on log files of 2 KB. They are not part of the suite: each finding has a directed test instead.

| Seeds | What happened | Cause |
|---|---|---|
| 7021, plain | A new voter was left out for good, by a leader that logged the old group. | Ratis's list of voters fell behind its log; see [Raft over our transport](raft-over-our-transport.md). This one could have broken a promise. |
| 100307, plain | A crashed node took 60 s to exit, and the run's deadline passed. | `ForkJoinPool.close` in JDK 25.0.3 can miss its last worker falling idle. A loop of closes alone hung once in 51,063. Looking again, it did not hang in 279,206. |
| 10 of about 140, skewed | No leader. | Two new remedies. A folder's sync at the start was interrupted by a stop, and that counted as damage. And voters waited for a newcomer that did not know of its seat. |
| 6 of about 200, skewed | Files appeared in a stopped node's folder. | The same interrupt cut Ratis's closing short. A voter's log now opens and closes on a thread of its own. Then none of about 290 failed. |
| 210173, 210212, 210233, with snapshots | A voter never caught up. | A snapshot over a longer log broke Ratis's writer. The append under way was never answered, and a live peer's slow answer is no silence, so the leader waited for ever. |
| 210078, with snapshots | A voter spun on a core, and could not be closed. | It had a snapshot that it never loaded. By the source, a second snapshot can overtake the loading of the first; that was not seen directly. The answer now waits for the loading. |

After those remedies, 320 seeds with snapshots passed, those four among them.

## Snapshots in the suite

Every third seed now takes a snapshot each 16 entries, on files of 1 KB. The choice takes no draw, so each seed keeps its records and its strikes, and the snapshot's route adds some.
On 48 seeds that cost 3% more CPU, in one run on a busy machine. Seeds 1 to 750 all passed with snapshots.

A skewed copy, with a replacement on every later night, ran seeds 300,001 to 300,200 while the machine had six times more work than cores. Three hung: 300010, 300024 and 300105.
A thread dump showed the voter spinning on a snapshot that it never loaded, as in 210078. That remedy had waited for the state machine, but Ratis marks the loading as done a few statements later,
and so wiped out the mark of the next snapshot. Waking the waiter is just what invites the scheduler to stop the loader there. We had seen that gap in the source, and judged it too short to matter.
A test that holds the thread at that spot gave the same spin. The answer now waits until the loader has moved on, and the same 200 seeds passed under a like load.

## Ten thousand seeds

At 73bbe8e, seeds 120,001 to 130,000 of the plain simulation all passed: no broken promise, and nothing stuck. So did 960 more, and once each, every seed named in this entry and
the other skewed ones that had failed, those on the skewed copies. They ran on sixteen one-core virtual machines, five scenarios at a time in a JVM with C1 only, for 39 minutes.
Four slow machines were stopped once others had run the rest of their seeds, so the demand that every frequent step is struck was not checked for their share.

## The third check

The documented run of `ProcessFaultsTest` has one shard, and its checker shares the product's authors. So a second driver was written outside the project, on the HTTP API and the commands
alone. Its answer is a plain prefix join over all versions, which was compared with brute force on 2,000 to 20,000 of them. It strikes by the run's phase: links of 40 ms keep `verify`
open long enough to kill, pause or wipe an owner before the judges have its pairs. In 36 of its 52 complete runs the phase went back from `verify`, after such a strike or a leader's death.

| Driver | Seed | Commit | Processes | Shards | Faults | Edits | Complete runs | Most pairs | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| `ProcessFaultsTest` | 42002 | 0d9985e | 100 | 1 | 48 | 79,844 | 4 | 1,432,962 | 0 |
| | 42005 | 0e0d172 | 100 | 1 | 48 | 67,668 | 4 | 1,117,799 | 0 |
| The second | 42001 | 0d9985e | 10 | 5 | 26 | 374,832 | 9 | 532,754 | 0 |
| | 42003 | 0d9985e | 100 | 4 | 25 | 2,749,374 | 9 | 1,981,911 | 0 |
| | 42004 | 0e0d172 | 12 | 4 | 29 | 371,601 | 11 | 337,458 | 0 |
| | 42006 | b4610d1 | 100 | 4 | 25 | 2,768,557 | 9 | 1,790,426 | 0 |
| | 42007 | b4610d1 | 10 | 3 | 19 | 246,612 | 7 | 102,606 | 0 |
| | 42010 | 3f863ef | 100 | 4 | 19 | 2,688,269 | 7 | 1,793,023 | 0 |

In each row one more run failed at its deadline. The second driver's record also held 1,487 reads of `--new` or `--gone`, 576 of earlier runs, 6,064 of partners, 1,388 verdicts and withdrawals,
10 restores after the loss of both disks, and 6 replacements of a voter. It has no partitions. Simulation seeds 42,101 to 42,500 passed at 3f863ef.

Seed 42007 first showed thousands of broken promises. Its script wrote 238 corrections that changed nothing, and the judge counted a sequence number for each, against
[the manual](../docs/promises.md). With that mended, the same record was clean. It is the only seed in which corrected records still matched, and so the only one that saw verdicts lapse.

| Change to the tests | Verdict |
|---|---|
| `CheckerBitesTest` cuts candidates out of a judge's share | As strict: they are still lost between the sender's tally and the judge's. |
| `JoinTest`'s restarts, since strides | Weaker, though no line said so. Small tests no longer climbed one level a round, and short records' names had moved into a round that no strike was sure to meet. A new test restarts an office before every round of both kinds. With the earlier selections left out of late retries, it fails and the eleven older cases pass. |
| The guests' route left two lists | Right while the route was gone. When it came back, `ConversationFuzzTest` lacked it, and now has it again. |
| The empty disk in `RatisRunLogTest` | As many entries, and it now demands a snapshot of several chunks. |
| `VoterFaultsTest`, and tests that run side by side | As strict: the same seeds, limits and assertions. |

## What a death costs

`./nearjoin bench --records 1000000 --offices 20 --days 0 --no-baselines --seed N`, alone and with `--kill owner` or `--kill leader` and `--strike-after 16s --strike-for 15s`,
at 73bbe8e on 12 cores of a busy machine. Bytes are the outside count. All nine results equal the oracle's.

| Seed | Calm | An owner killed | The leader killed |
|---|---|---|---|
| 51 | 28 s, 22.20 MB | 49 s, 23.13 MB, in the census | 42 s, 22.28 MB, in the push |
| 52 | 22 s, 21.97 MB | 41 s, 23.83 MB, in the headers | 40 s, 22.09 MB, in the sketches |
| 53 | 25 s, 22.37 MB | 44 s, 23.92 MB, in the push | 39 s, 22.45 MB, in the headers |

An owner, one of eight, adds 19 to 21 s and 0.9 to 1.9 MB. The leader adds 14 to 18 s and about 0.1 MB, with a local cluster's election timeout of 1.5 s.
Most of the time is the 15 s for which the node stays down: it is an office too, and the run needs it. Four earlier kills, before any owner held postings, added under 0.15 MB.

## Wrong guesses

- A simulated power cut first stopped only the network and the product's own files. A dying leader saw
  its disk fail, logged "run failed" through Ratis, and that entry was committed after its restart
  (seed 90). A machine without power logs nothing, so the run log's folder is now put back as it was.
- Without fsync, the store was expected to lose writes silently. After most power cuts it refuses to
  start instead, because its mark or a torn frame shows the loss. The test that proves the checker
  therefore uses the one case that leaves no trace: every unsynced sector is dropped.
- Membership first changed only between nights, on a healed cluster. The table of struck steps showed
  that no fault ever met those routes, so the changes now happen while faults strike.
- A killed process was awaited with `ProcessHandle.onExit`. On a busy machine its pid had already gone
  to another JVM's thread, and the wait never ended. `isAlive` also compares the start time.
- The simulation ran three scenarios for each core. On 32 cores that put 96 clusters in one JVM: none finished in 70 s and several failed, with many threads waiting to
  start others. A thread dump then crashed the JVM, so the failures' messages were lost. It now runs twelve at most, with the same seeds, faults and limits.
  Another simulation shared the machine then. A later run at 96, on ten cores, showed the cause. All 96 seeds timed out on their first writes, with under two cores in use and 262 threads
  waiting in `Thread.start`. Ratis starts threads for every election and change of role, so with that queue and an election timeout of 150 ms leaders do not last, and each new
  election lengthens the queue. Turning off the JVM's `UseThreadsLockThrottleLock` did not cure it. A failure now prints its nodes' log, and no thread dump is taken. At twelve, all 200 seeds pass.

## Two tests that a change of protocol touched

- The stale-order bite test handed one office an order counted on other records. With the digest check cut out, the decoder sometimes refused that office's
  answers anyway, so the test had passed by luck. It failed once when we changed the workload, and again when stems changed the key ranges. Its order now
  has the right shape and other tokens, so only the digest can tell. The assertions are the same, and an independent reader judged it as strict.
- We appended long records to each day's edits, and took that for a pure addition. But the last edits are the ones that race with the cutoff, so it pushed
  corrections and deletions out of the race. The independent check found it, and they are now spread over the day (`0f78b26`).
