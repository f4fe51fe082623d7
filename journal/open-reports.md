# Open reports that have no test yet

Each was seen once or twice, or only read in the code. The [known issues](../README.md#known-issues) have tests.

## Losses and wrong answers

- Former voters that have lost all their files can be founded a second time while no other member answers. Keep the present voters in each `founding.json`.
- A replaced or copied office may acknowledge writes for some minutes that no run reads. An office that resumes from a snapshot of its memory goes unseen while its witnesses are away.
- A repeat of an unanswered write, under a new token, can land on another client's later write. Under `--plain-writes`, so can any late write.
- A backup of records that the office could not check only warns, and exits 0: see [2034](bugs/2034.md). Corners with two decimals still count as words, and `load` only names them: see [2085](bugs/2085.md).
- Damage on a mirror is found only at a start.
- A workbook's formula loads as its saved result, even a stale one. [Loading](leads-load.md) and [`sync`](leads-sync.md) have further reports.
- `trial --ask 100` gave a recall of about 0.9 where the truth was 0.5.
- `voter trust OFFICE` also marks that node's register as a witness as caught up. A late member's count of revocations may revoke a credential that was added again.
- *Distinct* may void a confirmation that shares only two unpaired records with it. A confirmed cluster of two survives *distinct* on its grown cluster.
- A stale page can withdraw a link that a colleague has made anew. Keys on the focused menu of assignees may save an assignment.

## Erasure and access

- Erased signatures can survive on a hub if a deposed leader has their cell copied during the erasure: see [900](bugs/900.md).
- A cut-off office honours a revoked credential without end.
- A member that lies about a former roster can revoke any certificate or credential.
- `credential add` and `webhook set` print no secret if they give up after taking effect.

## Hangs and crashes

- An office with 80 MB and 200,000 records exited after two reloads, though the limits ask for less: see [2122](bugs/2122.md). The store's compaction holds a second index for which no heap is reserved.
- In one simulation, a new voter stayed without a quorum: see [1200](bugs/1200.md). Check `status` after replacing a voter.
- A successor that answers, but cannot take the lead, may stop reads for a minute.
- Writes at an office whose disk hangs wait, and are not refused.
- Daily joins with long absences may let no run complete.
- `audit --sample 10000` on 31 million records had not ended after 11 minutes on a busy machine.

## Tests on an overloaded machine

At a load of 100 to 300 on 32 cores, these failed. Starvation is presumed, and was not shown for each.

- Many seeds of `SimulationTest`, and seed 2 of `RollbackSimulationTest`, mostly for want of a quorum.
- In seeds 20 and 140 of `SimulationTest`, a run missed its deadline with nothing in its way: once in `signatures`, at an office that was still starting, and once in `push`.
- `OverlappingRunsTest.soUnderRulesThatComeChangeAndGo` met two interim results where it demands four. Its pauses are of fixed lengths.

## Tests that became less strict

A second reader judged these.

| Test | What it no longer catches |
|---|---|
| `ForgottenVoterTest` | A receipt that omits a former voter after a rollback of the data disk alone, or before the cluster has settled |
| `UnconfirmedWritesTest` | A wrong surviving sequence number at an office that is ready without a check-in |
| `HttpChecks` | A check that wrongly says that it compared nothing |
| `UnansweredDeletions` | A deletion that was refused, and logged all the same |
| `UpgradeTest` | A wrong `subject` in the export of verdicts |
| `EntityFaultsTest` | Links that are submitted without a client's call |

## The manual

When the manual was shortened, about 45 promises left it, such as that `sync` only reads, and that a check never returns an erased record. Thirteen became weaker: a busy standby, for one, may now take five minutes to take over, where it was one. [Most are yet to be restored](promises-to-restore.md).
