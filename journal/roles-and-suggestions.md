# Roles and suggested rules

## The problem

The defaults found under 4% of two public sets' duplicate persons. Good rules had to list 22 column names, and three rules with `same` reached an F1 of only 0.91 on `febrl4`, whose offices write dates and postcodes in three ways.
[The manual](../docs/rules.md#suggested-rules) has the present figures.

## Where a map lives

| Option | Why, or why not |
|---|---|
| Normalise at loading | It changes the records, and one bad date stops a file |
| Each office keeps its map | A local copy that nothing reconciles, and no run could name it |
| In the plan | Any change would resend every office |
| In the settings, and sent with each request to prepare | Chosen, and the only one built |

The part of the map that a rule uses is in the office's lineage, so a change begins a new lineage there alone. The office stores no map, and prepares again after a restart.
A tokeniser refuses settings that are not narrowed to one office (`MatchSettings.at`), so a forgotten call fails and cannot lose pairs. Whatever signs a record outside a run needs the map of the run that it asks.
A run that is no longer kept retains only the maps' digest. A verdict stores those of its own offices.

## Choosing rules without labels

No two roles share a token, so a pair's overlap in each role gives its score under every candidate rule, and one scan serves them all.
A Fellegi-Sunter model gives each sampled pair a chance. It has classes for relatives and for others at one address, and takes address, town and postcode as one feature. A greedy search then picks the rules.

The figures below are single runs with all offices in one process. The synthetic sets were made with Faker: families, firms, movers, placeholders and random layouts, of 81,000 (US) and 215,000 (British) records.
All of them, and the public sets, were looked at while the method was built, so none is held out.

| Step | Result |
|---|---|
| Keep the sampled pairs that are most alike | The search found the sample's holes: on the British set it expected a precision of 0.98, and got 0.75 |
| Keep those alike beside one agreeing role | Worse, against my guess: `hist50k` chained 761 records, and the US set's precision fell from 0.96 to 0.81 |
| Also favour rare patterns of likeness, and allow no rule on places alone. Chosen | British set: expected 0.937, got 0.942 |
| A first greedy pass that weighs false pairs five times, with up to 14 rules | No gain: US 0.864 against 0.871 |
| A false pair costs the mean number of partners to the power 1, 1.3 or 1.6 | `hist50k`'s entities: 0.793, 0.808, 0.784, with 182, 67 and 40 in the largest. 1.3 was chosen **on this set**. The second run also changed initials' grams, and the third had fewer parts |
| Without the parts `name_sound` and `longest_name` | F1 within 0.003, but a largest entity of 92 |
| Letter pairs in either order, against transpositions | No gain |
| A class for deeds filed on one day, with a floor of 0.6 for rules without a name | Lyme with book and page: from 0.31 to 0.90. Neighbouring pages had passed for duplicates |
| 100 answers | Lyme with all types of filing: from 0.73 to 0.84, though the sampling changed in between. With book and page, 0.98 |

These variants were a few lines each, and were not committed.

## Five million owners

A profile of 500,000 `owners` records in 10 offices, under six suggested rules, showed one rule at fault. It counted the whole words of town and identifier, so most records had one or two tokens.
So few ranks cannot part that many strangers. They were crowded through every step and became a block, whose tokens were fetched, copied to the voters and expanded pair by pair.

| Change | Before | After |
|---|---|---|
| Suggest only letter pairs. One run each on a busy machine, by the run's own count | 45.3 MB, 720 s of CPU, 173,187 pairs | 16.1 MB, 303 s, 173,380 pairs |
| Its cost in F1: `febrl4`, `hist50k`'s entities, Lyme | 0.995, 0.808, 0.835 | 0.994, 0.808, 0.835 |
| Fewer patterns and copies in reading roles. Best of 12 rounds, in one process each; the tokens of 24,000 records and 200,000 odd texts are equal | 7.0 µs a record and rule | 5.2 µs |

A rule on a few words that is written by hand still has that cliff. We had expected the join to be the next cost, but at 2.5 million records the search was under a tenth of the samples. Tokenising was a third, and unpacking the store a tenth.

[The run of five million](roles-and-suggestions.md#benchmark-owners) moves 1.86 times the bytes of `xz`. Of its 42 bytes a record, 25 are 4.2 signatures of 5.9 bytes each. Nearly all the rest is for pairs, each of which 2.6 rules find, verify and store.
A first step that sent only the tag might need 2 bytes a signature, which would still leave 25 bytes against 24. So the goal needs both that and one verification and one copy of a pair for all rules. Neither was built.

At this size, 15 of the 66 offices with an identifier lost it from their maps. A column that shares too few codes is taken for the office's own numbering, but large offices tell only of their lowest hashes, and so seemed to lack a small one's codes.
Now only codes within the others' reach are expected, and all 66 keep it. The measured run is from before that.

## Bad dates

`load --dates` refused a column with one look-alike, since it might hold parcel numbers. Such a doubt now costs a further pass, which counts. The column holds dates if it has two real days for each impossible one, and a hundred for each value with a letter or a fourth part.
Dates in the other order are weighed as `sync` weighs them. The ratios are a judgement: Febrl's office passes, and a run of parcels with a few suffixes does not.

## What limits it

A role that one record lacks lowers a Jaccard score much as one that differs. So no rule can say "unless the birth dates differ", and on the US set the rules find 78% of the pairs where the model's own chances find over 90% of the sample's.
Each rule sends its own signatures and its own copy of a pair, so short records cost more than shipping them compressed.

## Suggested rules on real clusters

| Data | Rules | Pairs: precision, recall, F1 | Clusters: F1, largest | First run | The files under `xz -9` |
|---|---|---|---|---|---|
| Febrl's fourth set: 10,000 persons in 4 offices | 4 | 0.998, 0.990, 0.994 | 0.992, 4 | 0.93 MB | 0.28 MB |
| Splink's 50,578 historical persons in 4 offices | 9 | 0.993, 0.500, 0.666 | 0.808, 67 | 4.6 MB | 0.65 MB |
| Lyme's 5,373 filings and sales without book and page, with 100 answers | 2 | 0.819, 0.851, 0.835 | 0.835, 13 | 33 KB | 105 KB |
| 79,926 synthetic persons and firms in 8 offices | 9 | 0.970, 0.782, 0.866 | 0.908, 8 | 9.3 MB | 2.5 MB |
| 213,721 in 20 offices, with few duplicates | 9 | 0.941, 0.717, 0.814 | 0.868, 6 | 35 MB | 6.3 MB |

Each row is one run of unedited rules on a local cluster with one voter, and equalled the oracle. The data's own keys say which pairs are real, and gave the answers. A pair counts once, a cluster joins the pairs of all rules, and bytes are as the run reports them.
The method was developed on all of these sets, so expect somewhat less from yours.

## Benchmark: owners

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile owners --records 5000000 --offices 100 --seed 4577 --days 0 --rules FILE --check pairs-oracle-last --baseline-sample 5000000

FILE has the six rules that `rules suggest` gave for these records, unedited. Their 718,836 distinct pairs have a precision of 0.985, a recall of 0.868 and an F1 of 0.923. All nodes shared 8 cores *(busy)*.

| | Bytes | A record | Time | CPU |
|---|---|---|---|---|
| First run | **223 MB**, against a goal of less than compress-and-ship | 44.6 | 322 s | 37 min |
| Compress-and-ship | 120 MB | 24.0 | 113 s | |

The records have only 87 bytes, and each rule sends its own signatures and its own copy of a pair.
