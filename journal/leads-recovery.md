# Leads on the voters' recovery

| Lead | Outcome |
|---|---|
| One lost manifest stopped all sweeps and erasures | Fixed. Only files of pages can be parts of that result, so a sweep keeps those and deletes the rest. An erasure sets them aside, and its receipt names the folder. `SweeperTest` |
| `restore --adopt` and the mirror's copy of the roster | Fixed; by the code. One that broke off could leave the old cluster's roster in folders that the new one's node starts on. The copies now go before the folders change hands. `ForeignFilesTest` |
| After one exception in `Follower.rewrite`, a voter never stood for election again | Fixed; by the code. It reopens its log once it hears from a leader. At once would be worse, since a starting voter cannot vote without one. `RaftLinkTest` |
| `voter trust` may forget lodged positions | It ends an epoch, so [the offices lodge them again](bugs/267.md) |
| A voter's office reported its position only to itself, also while it could log nothing | Fixed. It turns to the other voters after a second. `LodgedPositionsTest` |
| `accept-loss` just after `voter restore` may reuse an incarnation | [A bug](bugs/332.md). A number can still come again if the office has lost its note of the earlier loss too. The log that knew it is then gone with all its runs and verdicts, and the running hash tells the histories apart |
| A logged position from before the store's last compaction counts as no loss | Rightly. A store compacts only at a cutoff that it has passed, so voters had checked its history beyond that position. Refusing would declare intact offices damaged after a restore from an older backup. It misses only a history that was checked against no earlier position: one that `--replace --adopt` brought in, or that forked and was compacted under emptied voters, which is [423](bugs/423.md) and [430](bugs/430.md). `RestoredPositionsTest.aPositionFromBeforeTheLastCompactionIsNoLoss` |
| The office's step of `accept-loss` has no check against a late request | No loss. After the acceptance it changed nothing, and is now refused (`RestoredPositionsTest.aLateRequestToGiveRecordsUpChangesNothing`). Before it, it is a command that broke off: the office deletes nothing, takes no write and gives no cutoff until the command is repeated. A plain `restore` then changes nothing, since the copies have diverged, so it takes `--replace` |
| `voter replace` in a cluster of two releases is not recorded in `formerRoles` | True, and it cannot be: voters must apply that entry as 0.4.0 does. An erasure asks every member all the same, and passes over such a voter only while it is away. No promise is broken: 0.4.0 listed all former voters' files among what stays, and the manual still lists these |
| `FirstLeaderTest` failed once in CI | The test cut the first leader off before the third voter had heard it, and that one rightly waited. It now holds the election back until all may vote |
| Eight of 200 simulated seeds ran out of time, at a load of about 200 on 32 cores | No wrong result or lost write. Seven were under way together. In the one that was read through, followers took a second to answer, against an election timeout of 300 ms. All eight passed when they were run again |
| A voter that joined during runs had a `set-aside` folder | [A bug](bugs/233.md) |
| Surviving voters may be unable to move to a new authority | They move through a backup, with [`voter restore --adopt`](bugs/165.md) |
| An only voter's check of its address goes by the wall clock | Rightly, since the other clock may stand still while a machine is suspended. If both do, the check comes within 30 s of waking, and requests do not wait for it. Not reproduced |
| An only voter drops a member's answer about its replacement if that takes over 2 s | True, by the code. It asks again every 10 s, over the connection that the first call has opened. A member that always takes longer is as one that is not reached, in [334](bugs/334.md). Not reproduced |
| `pending-check` is not in the mirror | Fixed. It is on both disks. `WitnessCheckTest.aLossThatWasFoundOutlastsTheDataDisk` |
| `authority renew` replaces a key and its certificate one after the other, and a node that started just then exited | True, by the code: they are two files. A running node keeps its old pair until both fit, and the next start works. Not mended |
| Three of 200 simulated seeds found no quorum for a minute, at a load of over 120 on 32 cores | No wrong result or lost write was reported. All three were among the first twelve, under way together. In the two that were read, followers took 0.9 to 1.6 s to answer, against an election timeout of 300 ms. Seeds 1 to 24 passed at a load of 20 |

## Disasters in a row

`LostVotersSimulationTest.norWhenOneDisasterFollowsAnother` has a rollback and a restore or founding of the voters in one history, with one voter or three, while voters, witnesses and members change. Seeds 1 to 124 passed.

- Its first version also put back the disks from before an only voter's handover, and restored into voters on disks from before a replacement. The cluster refused both, as it should, so those changes now come before the disks are copied.
  The second refusal asks to edit the founding file. We did not try whether that helps a voter whose old disk has a roster.
- Four of four seeds failed when members gave up their former rosters unshown, and three of four when offices neither asked nor awaited witnesses. None failed when only a check-in's former witnesses were left out.
- Its changes come while all nodes are up and nobody writes. `RollbackSimulationTest` has the load and the faults, but never puts most voters back.
- A check-in whose answer was late could open a gate that a later finding had closed: [3710](bugs/3710.md).

## A join beside a cut-off voter

A tester's `office join` in a local cluster failed now and then while one of three voters was cut off. We saw it once in three tries. The new node had been given the cut-off voter's host, and reached no other, so the script was at fault.
