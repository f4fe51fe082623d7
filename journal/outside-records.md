# Outside records

**Problem.** Tuning had rested mostly on one generator and Taiwan's sales. So throwaway generators were written without reading ours, and more real files were run.

## The records

| Name | What it is |
|---|---|
| Deeds | Metes and bounds, lots or condominiums, with each office's standard clauses |
| Long | Deeds with up to 60 more descriptions |
| Forms | Deeds on four forms of 70 to 190 words, so that many strangers match |
| Cadastre | 22 columns, most with few values, and serial ids |
| Short | An owner, an address and a parcel, with UUIDs for ids |
| Codes | 16 columns with no rare token |
| New York | The city's rolling sales, from `blakeheimann2/NYC_Housing` |
| Melbourne | `Melbourne_housing_FULL.csv` of `samanthapua/real_estate`, by region |
| King County | `kc_house_data.csv` of `15124192655/Homework_of_Python`, dealt by row |
| Pittsburgh | The city's own parcels, dealt by row |

Generated offices are uneven, 1% of their records are edited copies, and a day changes 1.25%. For a real file, each office's last 1.25% of rows are the night.

## Results

Bytes by the outside count, as multiples of compress-and-ship, which is estimated from 5,000 to 40,000 records. Each is one run on a busy machine, and equalled the oracle by its checksum.
*Before* is `8a60d40`.

| Records | Offices | First run, before | After | Bytes a record | A night, before | After |
|---|---|---|---|---|---|---|
| Long, 100,000 | 10 | 0.11 | 0.08 | 16.8 | 0.31 | 0.29 |
| Cadastre, 999,991 | 20 | 0.23 | 0.18 | 5.4 | 0.44 | 0.40 |
| Deeds, 10,000 | 5 | 0.28 | 0.19 | 13.2 | 2.4 | 2.1 |
| Deeds, 999,991 | 20 | 0.24 | 0.20 | 12.4 | 0.38 | 0.34 |
| New York, 81,000, by borough | 5 | 0.22 | 0.20 | 3.0 | 1.9 | 1.8 |
| Short, 999,991 | 20 | 0.24 | 0.21 | 4.3 | 0.58 | 0.56 |
| Cadastre, 2 million | 100 | | 0.24 | 7.2 | | 0.73 |
| Codes, 500,000 | 10 | 0.34 | 0.26 | 3.2 | 0.97 | 0.87 |
| Taiwan, by county | 22 | | 0.28 | 5.8 | | 0.44 |
| King County, 21,000 | 5 | 0.33 | 0.31 | 4.4 | 6.6 | 6.5 |
| Melbourne, 16,000 | 8 | 0.41 | 0.33 | 8.1 | 6.7 | 6.6 |
| Pittsburgh, 13,000 | 5 | 0.33 | 0.33 | 9.6 | 6.6 | 6.6 |
| New York, by row | 10 | 0.44 | 0.44 | 9.7 | 2.4 | 2.4 |
| Taiwan, by row | 10 | 0.76 | | 20.5, before | 1.24 | |
| Forms, 20,000 | 10 | | 0.80 | 56 | | 5.2 |

A day on which 60% of new deeds had an unseen clause cost 1.13 times the night before. New values in a column cost nothing more.
Forms at 200,000 records had 164 million pairs and took 66 bytes a record. The oracle had not checked all its days after 25 minutes, so that run counts as unchecked.

## The largest office owns the cell

Among equal machines, the first office that was no voter became the owner, whatever its size. But an owner's own signatures stay at home.
Now an office goes first if it has a twentieth of all records more, and its estimated time is within a tenth. It may be a voter.

Alone, that took 1 million `national` records on 20 uneven offices from 13.5 to 11.7 bytes a record. Equal offices, or a hundred uneven ones, gain nothing.

## Coarser ranks for small joins

Bytes a record, by [the messages alone](measuring-signatures.md#the-messages-alone):

| Resolution, before and after | Deeds | Cadastre | `tabular` | Pittsburgh | New York by row | Codes, 500,000 | `national`, 300,000 |
|---|---|---|---|---|---|---|---|
| 16 to 10, at 90,000 records or fewer | 12.8 to 11.8 | 5.3 to 4.6 | 12.9 to 11.4 | 6.9 to 6.8 | 7.7 to 7.8 | | |
| 24 to 16 | | | | | | 3.9 to 3.6 | 12.8 to 11.7 |

Where look-alikes abound, the later steps take back what the first saves. Resolution 8 gained 12% to 18% over 16 on three files and nothing on Pittsburgh, and crowded up to 15 times as many records.
The price is the owner's CPU: 1.1 to 2.2 times as much for each signature. All nodes took 249 CPU seconds for the million deeds, not 165, though on a busier machine.

## What is left

- **Nights of small offices.** An office costs about 5 KB: two handshakes, and some 38 packets of cutoff, statement, questions and byte count. That is 35% to 60% of a night at 1 million records on 20 offices.
- **Time.** With all nodes on 4 to 8 cores, every first run above was slower than compress-and-ship: about 3 to 6 times at a million records or more.
- **Duplicates.** Half of Taiwan's time by row is verification, much of it on the cell's one thread. A profile showed no single cause: making questions, taking answers, admitting candidates, coding findings and commits took 13% to 24% each.
- **Slow answers.** Under a profiler on a loaded machine, that run had 13% more candidates and 4% more bytes, and built an interim result with no office away. Probably offices that were still answering counted as silent, which splits a wave.
- **UUIDs** are 14% of the short rows' first run, in ids and result copies. Their random bytes already bypass the mixer.
