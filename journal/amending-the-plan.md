# Amending the plan

## The problem

A word that the plan has never seen is ranked as rare. So a new clause fills the signatures of the records that carry it, they become each other's candidates, and they stay crowded for good.
On one drifting table, a plan of five days before made a night take 202 s of CPU instead of 66. The only cure was a new plan, which resends every signature.

## The design

1. Once the cutoffs are in, the leader asks the busiest offices, 3 to 32 of them, which words have **risen**: five or more of up to 1,000 sampled new records have the word, and older records have it an eighth as often or less.
   A word is 24 bits of a token's hash.
2. It asks up to 64 of the largest offices how many signed records have those words.
3. It logs the words that repay moving as an **amendment**, from the newest run on. Only then are offices asked to sign.
4. Each live record with a moved word dies at its place, and is born at a new one in that run, under the same name.

A moved word takes one of the ranks that common words already have. We expected to need reserved ranks, and none are needed: the plan, its digest and the codes stay as they are, and a plan stored by 0.5.0 can be amended.

### Why no pair is lost

**Every step of a signature holds under the order of every run in which it is alive.** An amendment changes only the ranks of its words, and every record with one of them gets a new place.
We sign such a record again even if its first signature stays the same. That costs a few more signatures, and removes two of the three known ways to lose a pair.

| Case | Why it is safe |
|---|---|
| A crowded record whose longer signature alone changes | It has a moved word, so it is a new row, with no steps yet |
| An undecided candidate | The office answers about a place under the order that signed it (`OrderHistory.ofPlace`). So the candidate is decided for the runs in which it is alive, and the new row is joined as any other |
| Overlapping runs | A pair matters to the runs in which both rows are alive, and in each of those both hold under that run's order |
| An office away across several amendments | It gives one cutoff, but applies each amendment at that amendment's run, and states its chains for each |
| An office left on the old order | Each cut of its statement names its order. The leader takes a run as covered only under the logged one, and names the office |
| An office rolled back, erased or without files | It signs the difference between the order that it has and the one that it is given, or begins again. The owner compares hashes, as always |
| An owner rolled back or replaced | It follows the chains, and the deaths and births are in them |
| A new leader that amends a run which some have signed | They add the change to the same run. A row that is born and dies in one run is alive in none |
| A log that lost an amendment | The difference of two orders has no direction. If the change would come before a run that a chain already holds, the chains begin again |
| An old pair that is found again | The leader drops it if the published run has both names, so the record keeps its pairs and verdicts |

**A fourth way gives a wrong score.** An office may answer questions before it has heard of an amendment. A moved word then looks like a token that only one end has, and is dropped from the overlap.
Both names stay alive, so the leader could publish that score. Each batch therefore names its order. The owner uses drops only if both chains end under the same order and neither row has died, and otherwise starts from the sizes alone.
Without that, `AmendmentsTest.aPairThatIsVerifiedUnderTwoOrdersHasItsTrueScore` fails.

**A look-up of one unsaved record** must sign it with `plan.signer(order)`, and may call an office's part whole only if that office's `CutStatement.order` is that order.
The order of a chain's last batch will not do, since an office with nothing to sign again sends no batch. A record that was signed again has two rows until the next publication.

### Finding the records

Reading and tokenising a record takes about 10 µs, and a whole night costs 3 to 5 µs for each record held. New dates make an amendment nearly every night, so a scan was out of the question.
An office keeps an inverted index of its movable words instead: the hashed ones, and the listed ones in under one record in 256.

| 10 million records of 20 random words, one thread, busy machine | |
|---|---|
| Building | 1.06 µs a record |
| Disk | 63 bytes a record; 58 for `tabular` after 100 nights |
| Finding the holders of 30 words, files cached | 21 to 59 ms, with two reads for each word and file |

An office of 100 million has ten times the files. If nothing is cached, that is 29,000 small reads for such a clause, which we did not time.
The index is built again, from the store and with no byte sent, when it is damaged or a third of its records are dead.

The first version ignored any version with a lower sequence number than the last one that it had taken. A record that was rewritten and signed again in one night came first, and hid that night's new records from the next amendment.
The seeded test found it at once. The index now counts its records against each cut's births.

## Options

| Option | Outcome |
|---|---|
| Move only words that no held record has | Not built. An office must still find out that it has none, which needs the same index, and words of real prose are nearly all in some old record |
| Send nothing again: the owner derives each new row's signature under every older order | Not built. It multiplies the night's new rows by two or three, in every step |
| An office lengthens its own signatures past a clause | Not built. It needs no agreement, but the owner keeps those dense rows for good |
| A Bloom filter for each block of records | Not built. It is a few times smaller, but a word in one record of 100,000 has 4% of the blocks read |
| Weigh each word alone: up to 8 records signed again for each new one that has it (`22f91015`) | Nights of 2.8 times the median's bytes on real prose |
| Count a word only where it lies within the signature | It changed one night of 14, and left a fifth of a free clause unmoved. Dropped |
| **Weigh the words together, within a budget** | Kept. Offices count the holders that each further word adds, so a clause that was missed for a night is paid for once |

The budget, on the second table below at 600,000 records, over 14 nights. An ordinary night takes about 15 bytes a change.

| A new holder is worth; the budget, in nights' writes | Dearest night | Crowded on night 14 |
|---|---|---|
| No amendment | 16.2 | 7,239 |
| 1; a quarter | 18.0 | 1,304 |
| **2; a half** | 22.1 | 623 |
| 8; ten | 40.2 | 374 |

Wrong guess: that amendments would save bytes. At these sizes a crowd is cheap in bytes, and a clause in a signature codes better than the words that take its place. What they save is the owner's time.

## A hundred nights

[The benchmarks](amending-the-plan.md#benchmark-a-long-life) have the figures. The second table shares no code with the generator, but has the same author. It draws each column from Madison's assessor file.
Its clauses are 15 to 40 words of software licences, with typing errors, which offices take up one by one. A tenth of all its records have a remark from the same prose, so no clause word is new.

"A fresh plan" is learnt the evening before, and amended like any other. It is not the best order: it lists a clause of some days' age as rare, but too common to move. That is why the old plan takes fewer bytes.
It takes more CPU all the same, with a quarter of the crowded rows or fewer. We suspected the order in which the two run in their JVM.
But a profile of six late nights put the whole gap in the owner's join: 1,008 samples against 472, of which 393 against 102 were scans of rows that keys do not part. We infer that these are the rows with words that cost too much to move.
Moving those takes a larger budget, which the dearest night's bytes do not allow.

One night says little. In a second run, with its clauses drawn from Debian's licences, the last ten nights took 1.04 to 1.63 times the fresh plan's CPU, and 1.31 together.

The dearest night had 2.16 times the median's bytes there. Data that grows fivefold at a steady rate has 2.24 times the median's changes on its last night, so only a dearer median could bring that under 2.

## What is left

- A word that would cost more than half a night is never moved. That includes all drift from before an upgrade, and any word that the plan lists in over one record in 256. Only a new plan helps.
- A new plan forgets the moved words, and finds those that are still rising again.
- A new series of references gets no stem, and an office that joins gets no local words.
- A plan takes 65,536 moved words.

## Benchmark: a long life

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin generate data --profile tabular --records 100000 --offices 12 --days 100 --day-kinds ageing --seed 6601

`LongLifeBenchmark`, among the tests, takes these days through one JVM and counts payload bytes. The records grow fivefold, and every night equals the oracle.
The first plan, with its [amendments](../docs/internals/protocol.md#amendments), is set against a plan learnt before each night, whose resend is not counted. Each figure is of one run, and single nights vary by a quarter.

| | Must; goal | `tabular` | [A table with real prose](amending-the-plan.md#a-hundred-nights) |
|---|---|---|---|
| The last night's CPU *(busy)* | 1.5; 1.1 times | 1.18: **goal missed** | 1.04, but **1.51 in another run: missed** |
| The last five nights' CPU; without amendments | | 1.15; 2.20 | 1.19 and 1.37; 2.17 |
| All nights' bytes | 1.3; 1.05 | 0.92 | 0.79 |
| The dearest night's bytes, against the median | 2; 1.3 | **2.1: missed** | **2.2: missed** |
| The same for each change, since the last night has 2.2 times the median's changes | | 1.35 | 1.47 |
