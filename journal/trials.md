# Trials: what a run would find and cost

## The problem

Trying a threshold published it: hundreds of thousands of pairs were gone, and then new. A trial must publish nothing, and still say how many pairs, bytes and seconds to expect.

## Options

| Option | Why not, or why |
|---|---|
| A whole run whose result is dropped | Not built. It is exact, but costs what it is meant to warn of, and cannot plan for offices that are not loaded |
| Join a sample with itself | Not built. A sample of one in k sees one pair in k squared: none, at the registry's size |
| The planner's `Estimate` alone | It knows only signatures. Under a loose rule they were a sixth of the bytes |
| **Compare a few probes with all records** | Chosen. A sample of one in k sees two pairs in k, and the audit already has the scan |

Probes are drawn from the covered records, so a rule for a small class gets a full sample. The plan comes from the real learner, and the bytes of a signature from the real codes on each office's first records.
For 300 of the probes, offices also run the real filter at each step, which gives the share of crowded records and the false candidates.

## Uncertainty

Most probes have no partner, so a normal interval would be empty or negative. Fay and Feuer's gamma interval is made for weighted sums of rare events.
On 88,162 shopping baskets, whose pairs lie mostly in a few large clusters, it held the truth in 24 of 25 samples at 0.8 and 25 of 25 at 0.6.
No interval allows for a cluster that no probe hit, so the report states the size that can escape.

For a planned registry, pairs grow with the square of the records if duplicates are filed anywhere, and linearly if the loaded offices already hold each other's. The estimate takes the first and the lower bound the second.

## Fitting the bytes

The prices of verification and results were fitted on 23 runs: Febrl, Lyme, the charities and 200,000 `regional` records, each under several settings. Then other data showed what was missing.

| Miss: estimate / real | Cause | Change, and its effect |
|---|---|---|
| Signatures 1.29 on `regional`, up to 4 on Lyme | An owner's own signatures cross no link | Subtract them: 1.00, and 0.7 to 1.0 |
| Verification 0.4 at a threshold of 0.6 | False candidates | Count them from the signed probes |
| `storm` 1.8 | Members of large clusters are coded against each other | A flat discount from 25 look-alikes an office. A wrong guess: clusters of 500 fell just under it and came out at 3.6 |
| `clusters` 3.6; threshold 0.5, 0.62 | The price depends on how much look-alikes differ | A discount by their mean score: 0.93 and 0.79, and 1.05 for `storm` |
| Nights 2.0 and 2.4 | New records were taken to join old clusters | The lower bound takes them to match nothing |

One validation run also found a fault: an office with probes but no signed one sent empty lists that its voter refused.

## The last build against real runs

Links were 10 Mbit/s and 20 ms but for the last row, and the machine was busy, at a load of 25 to 75. Bytes are the nodes' own count. No price was fitted to the four real files, though they were run once before the last two changes.
The generated kinds caused those changes; the first two rows of them have new seeds.

| Data | Setting | Pairs, estimate / real | Bytes, estimate / real | Seconds, estimate / real |
|---|---|---|---|---|
| Chicago's city-owned parcels, 12,986 | 0.8 | 409 / 434 | 0.92 | 5 / 3 |
| | 0.6 | 22,092 / 22,793 | 1.27 | 5 / 3 |
| | Street, `qgram:3`, 0.7 | 14,741 / 14,078 | 1.63 | 5 / 3 |
| Pittsburgh's, 12,887 | 0.8 | 3 / 2 | 0.93 | 5 / 2 |
| | 0.6 | 69,674 / 72,697 | 1.47 | 6 / 5 |
| | Address, 0.8 | 1,269 / 1,302 | 1.38 | 5 / 2 |
| Baskets, 88,162 | 0.8 | 408,785 / 511,521 | 1.21 | 6 / 4 |
| | 0.6 | 1,144,739 / 1,148,383 | 1.32 | 7 / 4 |
| Taiwan's sales by row, 1,293,986 | 0.8 | 1,424,032 / 1,405,703 | 1.33 | 40 / 66 |
| | 0.9 | 123,576 / 183,865 | 1.12 | 20 / 19 |
| | Three fields, 0.9 | 91,873 / 133,899 | 1.02 | 18 / 15 |
| `clusters`, 140,000 | 0.8 | 22.1 / 22.6 million | 0.93 | 9 / 20 |
| `storm`, 400,000 | 0.8 | 385 / 360 million | 1.05 | 12 / 17 |
| `national`, 300,000, against the outside count | 0.5 | 13.4 / 12.1 million | 0.79 | 35 / 143 |

Every range of pairs held the truth. The allowances for bytes and time were widened after these runs, from 1.5 to 1.7 and from 4 to 5, so that they hold them is no evidence.
Time is the weak part: it has no term for the owner's work under a loose rule.

With 4 of 20 offices loaded and the rest planned, `clusters` and `storm` came out at 1.03 and 1.09 for pairs, and 0.94 and 1.12 for bytes. Their nights came out at 0.69 and 1.22.
On an earlier build, 2 million `national` records came out at 0.98 for bytes, but 0.30 for pairs, with a range from 4 to 41,038: few probes have a partner among four offices.
A workload of 100,000 records, which holds all its own duplicates, was planned to 120 million. The estimate was 43% of the data, and the range 1.2% to 192%, where such a registry has moved 2.4%. The loaded offices cannot show which assumption is true, so the report states both.
No larger run was compared, and no run with several cells was checked on purpose.

## What a trial costs

It sends each office about 200 bytes for each probe of 70 tokens: 7.7 MB for 20 offices, whatever their size. That is more than a first run of under about 600,000 such records. It took 31 s on 2 million records.
