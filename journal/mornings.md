# Mornings: a published result every night, whoever is away

**State.** The design and its model are done. [The steps](#the-steps) say which parts are built.

## The problem

At 600 offices some office is always away, so [a night is always open](many-offices.md). All of 0.6.0's state builds on the latest complete run, which is then weeks old.

- The interim result is rebuilt from that run each time, on the leader alone. Entities and their feed stand still.
- Only the leader's heap knows what absent offices have said. A new leader, a join or an erasure forgets it, and no run completes until they all return.
- Owners keep every finding since that run and report it again, and hold 80 bytes of heap for each death.

## Terms

| Term | Meaning |
|---|---|
| Morning | A night's published result, complete or not. `--interim` reads the newest |
| Frontier | The cutoff as of which a morning has each office: the last that all cells hold |
| A night's cutoffs | For each member, the first cutoff that it gave in that night or later |
| Base | The latest complete run |
| Debt | A candidate that waits for an office's answer. It counts for that office, from the first night in which both ends are alive |
| Wait | A record whose own office has answered, with its id, and the office that a candidate of it waits for |
| Ledger | What the mornings since the base have learnt, in one page for each |

## Invariants

1. A morning has no pair that is false at its frontier.
2. A pair that is true at the frontier and missing is stated at both of its records: as a wait, as a debt between their two offices, or as an office that a cell lacks.
3. A complete night has exactly the pairs of its own members at its own cutoffs.
4. A night completes as soon as the frontier has passed it for every member, every cell holds them, and no member has a debt from that night or before.
5. Whatever a morning has taken from an office or an owner is on a majority of the voters. No later leader needs it from them again.
6. If nothing new is written, two visits of each office complete the newest night, even if no two offices are ever up together and no leader sees two visits.

## The options

| Option | For | Against |
|---|---|---|
| A. Copy today's interim result to the voters | No new state | It differs from its base by up to 84 nights, so bytes and time grow with the absence. A new leader still needs the absent offices |
| B. A complete run is a morning and its late pairs | Owners drop dead rows every night, so only debts grow | Complete runs come later than today: see below |
| C. One more result that has every version since the base, from which a complete night is cut | Erasure, repair and backup work on it as they are | A complete run would share no segment with the last, so entities and new pairs would cost a first run each time |
| **D. Mornings build on mornings. Complete runs build on complete runs, from a ledger** | Completes when 0.6.0 would. Owners keep their lifetimes, and offices their chains | Dead rows and the ledger stay on disk until the base passes them |

B was our favourite. But a morning's debts include those of records that no waiting night needs. We drew 200 nights of absences, three seeds each, and compared when each night is first covered by a complete run:

| Offices | Away each night | Offices that a night's records of one have candidates with | Mean wait in nights, D | B | Nights that B completes later | By at most |
|---|---|---|---|---|---|---|
| 10 | 10% | 0.3 | 0.79 | 0.87 | 7% | 2 |
| 60 | 10% | 0.1 | 1.60 | 2.03 | 38% | 3 |
| 60 | 10% | 5 | 2.65 | 3.00 | 29% | 3 |
| 60 | 10%, and a fifth for 84 nights | 5 | 21.2 | 21.7 | 16% | 85 |
| 600 | 1% | 420 | 2.11 | 2.11 | 0% | 0 |
| 600 | 10% | 420 | 5.00 | 5.02 | 2% | 3 |

At the registry's size the two are alike, but a small cluster can wait twelve weeks longer under B. No design without dead rows avoids that.
If X returns while Y is still away, the nights before Y left need X's new records joined with records that have died since. So dead rows are part of what is owed.
They are a fifth of the changes: 4% more rows after twelve weeks at 13 billion records, and at most 21% in the hard quarter.

**Who builds what.** We expected that voters would have to derive both results from the ledger, to keep the bytes down. But in a night of 0.6.0 with five hubs, 611,302 `national` records and 55 new pairs, the result's copies took 3,584 of 250,689 bytes.
Three such copies add 3%. So the leader builds the page and both deltas, and voters apply them as they do today. Measure that again on files full of duplicates.

## The design

### A morning

When the offices that are there have answered and the owners rest, the leader publishes:

1. An office **advances** if every cell holds its batches. Its deaths go into the page, all of them.
2. Each finding is **taken** if both ends are born at the frontier, both ids are known, and its cell is not behind for either office. It goes into the morning if both are alive, and into the page if it is alive in any night.
3. Ids come from the offices, the last morning or the waits. A finding that lacks one is a debt of that office, and its other end becomes a wait.
4. The result, the page, the waits and the entities are synced on a majority. One entry publishes them, and the newest night that is now complete.
5. Owners hear which findings were not taken, and drop all others. Reports from before this publication no longer count.

A calm night has no page and no waits, and its morning is its complete run. An office that returns by day causes a further morning under the same number.

### An owner

- It passes over a candidate only if that is alive in no open night **and** a morning has published the death. An office that vanishes in mid-night stays at its old frontier, where the dead row still lives.
- It reports debts by office: how many, and the first night. A night waits only for its own members' debts, so a retired office's cannot block later nights.
- It logs a wait when one end has answered and the other is away. It already fetches that end's tokens. A standby that takes over logs its waits again.
- For an office without a statement tonight, its own record of whole runs says whether it holds the frontier. So no chain's hash is stored on the voters, which would take 64 to 128 bytes an office a night.
- Crowded rows name their waits by the search that `Unasked` has today. Beyond its limit the debt is between whole offices.

### A complete night

It is the base, and the ledger's pairs that were born after the base, less all that is dead or unborn at its cutoffs. No office or owner is asked. Pages go oldest first, once the base has passed all that they hold.
Before the first complete run, the ledger builds on the first morning, which is kept for that. If nights pass their deadline, a later morning takes the base's place, so the ledger stays bounded.

At most 30 nights stay open, as today. One that is passed over keeps its morning, and is *covered* by the next complete run. It does not fail, and a `run` that waits for it gets that run.

### Members, settings and erasure

| Event | What happens |
|---|---|
| A join | The office belongs to later nights. Findings number offices by a table that only grows |
| A retirement | Its rows die in that night. Earlier nights still need its cutoff and answers, and without them are only covered |
| An office begins a new lineage | Its pairs are verified again. Those with absent offices are renamed by `Successors`, once. If a night completes under its old names, it begins again |
| A cell is lost, or the plan renewed | The morning keeps its pairs. Absent offices count as lacking in that cell |
| New settings | Open nights under the old ones are covered. Keeping both sets of cells would double the hubs' disks for twelve weeks, to complete a night that nobody wants |
| An erasure | The record dies in every night. Holders rewrite the segments and pages that have it. The office keeps its lineage, and drops the batches that held it |

### Entities and findings

A former tie between two records holds while either has a wait for the other's office, or their offices have a debt without names, or a cell lacks one of them. Such a pair is not gone, and its finding is pending.
A deleted record has no wait, so it leaves at once.

Mornings and complete runs have a table and a feed each, which are one until the first incomplete morning. Ids come from one counter. Each feed keeps its own rules of heirs, since readers of the complete feed were promised lasting ids.
A group that is new in a complete run takes its morning's id, unless the complete feed has used that.

### The upgrade

Mornings need new entries and a new message to owners, so they begin when the voters and owners have version 5. They must not wait for offices, which may be away for weeks. An office's messages stay as they are, and a shorter request names only the cutoffs since its frontier.

## The model

`MorningsModelTest` plays 150 random steps with up to six offices and two cells. Any call may fail. Leaders change, standbys take over from old copies, cells are lost, and offices join, retire and begin new lineages.
Every publication is held to invariants 1 to 3, and the end to 6. It leaves out erasure, settings, blocks, amendments and entities.

The design passed 100,000 histories. Without one safeguard, so many of 3,000 broke:

| Without | Broken |
|---|---|
| Saving all deaths, and not only those of paired records | 2,973 |
| Saving the ids of waits | 2,769 |
| Owners keeping the findings that were not taken | 2,630 |
| Advancing only when every cell has the batches | 2,197 |
| Stating an office that a cell lacks | 1,832 |
| Ignoring a page's pairs that were born by the base | 1,410 |
| Verifying rows whose death is unpublished | 355 |
| Discarding reports from before the last publication | 242 |
| Beginning a lineage again that a complete night has passed | 68 |
| Leaving the findings of a cell that is behind | 19 |
| Dropping pages in order | 15 |

Our first draft broke about half of the histories. These were its mistakes:

| We thought | What the model showed |
|---|---|
| A complete night can replay whole pages | A page outlives an earlier one that had the death of one of its pairs, and the pair came back |
| A finding needs only the pages since its birth | A standby that takes over finds pairs whose end died long before. Looking in all pages costs about 70 million look-ups a night at the target, by arithmetic |
| Owners can keep all findings of an unsettled office, which spares a list | Findings that were taken came again, and needed their ids again. Two offices that were never up together held each other up for good |
| A wait can go once its office owes nothing | A standby brought the debt back without its wait: 3 of 50,000 histories |

## The steps

Each can land by itself. 1 to 3 are built.

1. **Checks** search each office as of the frontier, under the order that it has signed. A probe names the frontier by a digest, and a holder fetches it once.
2. **`audit`** checks the offices that answer, and names the others.
3. **One interface of a join.** `PostingJoin` wraps the posting protocol, so `RunDriver` has one path.
4. **Each run has its own members,** in `RunPlan`, `OpenRuns.Window` and `Accounts`.
5. **Mornings in the run log:** an entry, kept mornings, the state *covered*, and reading by number. This replaces `OfferInterim` and `InterimReport`.
   The entry must be a change that [the log's witnesses](witnessing-the-run-log.md) hold, which ends [3892](bugs/3892.md). `Chores` lists the entries that are not.
6. **The ledger,** in `leader` and `owner`. It replaces `InterimOffers`, `BasePairs`, `BlockArrivals`, `FormerRule` and the interim half of `BaseNames` and `DeltaBuilder`. Pack `Sources.deaths` by office and night.
7. **Erasure of single rows,** at offices, heads, standbys and slices. It is independent of 5 and 6, but for the pages.
8. **Entities, the two feeds, findings, exports, the webhook and the page,** once 5 has landed. `entities.Undecided` and the finding `pending` exist, but assume a complete run.
   An office that is silent about why its records have parted is a debt too, which ends [3661](bugs/3661.md).
9. **The hard quarter,** from `ManyOfficesBenchmark`. Write it beside 5, by someone else.
