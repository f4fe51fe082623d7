# Simplifying beside the features

**The problem.** A review of 0.5.0 listed code to delete, merge or split, and expected about 3,000 lines to go. **That was missed.** The deletions took out 262 lines, and the rest added lines.

## What each item did

These are net lines under `src/main/java`, from each commit's diff.

| Item | Lines | Commits, or what it was |
|---|---|---|
| Branches for peers before 0.5.0 | -67 | 99488435b, 1c4c5a4ad |
| Refusing such peers by their release | +53 | 9d86e2cfe |
| No mending of voters that differ | -195 | c5dbff8b1. Old `Adopt` entries must still apply, so `Reconciliation` and `VerdictRescuer` stay |
| The duplicate guard's states | +59 | fc6ca1d4b |
| The states of the write gate and of a voter, and the first split of `ErasureAttempt` | Not separable | They came with features and fixes |
| One delivery, and one reader and writer of copies | +25 | c323cfed9 |
| `LogState` from 876 lines to 562, with the checks of invariants | +192 | b48d698a7 |
| `ErasureAttempt` from 482 lines to 316, last step | +36 | `AffectedRuns` |
| One-file results in a `legacy` package | +14 | `VerdictTable` stays, as a field of the replicated state |
| Repeated code | -6 | A walk over a cluster's pairs, and a note on missing columns |
| Plain names | +125 | Longer names wrap |

The guess that merging saves lines was wrong for files this small: each new file has its imports, fields and constructor. With the features, the code grew from 123,000 lines to 183,000.
A search of the new code for six identical lines gave 13 pairs of places, most of them two implementations of one interface. A search for methods that nothing names gave one.

## One view of the cluster's facts, or one mechanism

The review proposed one versioned view of the roster, the credentials and the accepted losses, in one file, with one list of debts. It was not built, because the three differ in what matters:

| | Roster | Credentials | Accepted losses |
|---|---|---|---|
| Travels as | A delta that a voter pushes | A share that the office fetches from a quorum | A list that the office fetches at a check-in |
| Compared by | Version | Digest, since a restored log reuses versions | Incarnation |
| If the run log goes back | The office follows | The office follows | The office has them logged again |
| Kept | On both disks, and beside the key | In one file that only its owner reads | On both disks |

Nodes of 0.5.0 also need the old routes, old logs the two lists of debts, and old folders their readers. A merged view would have been a further way beside all those.

So the mechanism is shared, and no message, entry or file changed. `Announcer` has the debts, retries and receipts, and the roster and the credentials are its two topics. An accepted loss needs none: its office is sent the roster, which makes it check in. `StateFile` reads and writes the copies of six files.

The roster was retried every 20 s, and credentials every 2 to 60 s. Both now take 2 to 20 s, so no absent office hears later than before. By arithmetic, one that lacks a roster gets at most 65 calls instead of 20 in the first 400 s, and one that lacks a revocation for long gets up to three times as many.

## Splitting the state

`EntryApplier`, `RosterEntries`, `VerdictEntries` and `OpenErasures` apply entries. The builds before and after each replayed 40,382 random entries of 57 kinds, with restores, adoptions and reloads. Every refusal, digest and snapshot was the same.

The first try gave `OpenErasures` its own fields under `@JsonUnwrapped`. The replay showed that the snapshot's bytes changed, and the digests after a restore. It is now a view of the state's fields, like `OfficeHistories`.

`RisingNumbers` checks after each entry that the roster's version, the cluster version, the latest run and the verdicts' serial number have not fallen. It fails the sender and undoes nothing: halting would stop every voter at every replay, and undoing would part them from voters of 0.5.0.
A store's commit checks its count of records before the sync. A cell's commit got no further check than the count of pairs that its join makes.

## Names in older entries

`Course` is now `VerdictTracker`, `Aftermath` is `LapseFacts`, `Dossier` is `SubjectHistory`, `Sighting` is `Occurrence`, a verdict's `Word` is `Judgement`, and the run log's `Standing` is `CopyVersions`. About 70 class names still occur in more than one package.
