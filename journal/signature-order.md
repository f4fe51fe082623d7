# The order and length of signatures

**Problem.** A model of the protocol gave 15 to 22 bytes a record with ideal codes, before the sample, the plan and verification. The aim was 13.5 with all of them. Its plan also listed each office's stems and words:
at 1,000 offices that would be about 400 KB to each office, or 8 bytes a record.

Unless said otherwise, figures are bytes a record at 1 million records on 20 offices, seed 1, with sample, plan and crowds, and 80 bytes for each false candidate. Until the owner's join existed they came from 2,000 to 6,000 probes
against all records, which leaves noise of about 0.2. `other` is a throwaway second generator with shared dialects, lenders' forms and office codes in the middle of identifiers. Final figures, on another seed, are in [the measurements](measuring-signatures.md#the-messages-alone).

## The first candidate makes a crowd

This was the largest gain. A false candidate cost 80 bytes, and a few more ranks from both ends cost 12. With a limit of 1, the first signature can be as short as the owner's time allows.

| | Limit 3, margin 4 | Limit 3, margin 1 or 2 | Limit 1 and a short step 1, margin 2 or 3 |
|---|---|---|---|
| `national` | 13.6 (margin 5) | 21.4 | 11.6 |
| `other` | 12.3 | 13.2 | 11.2 |
| `mixed`, 200,000 | 19.3 | 18.9 | 15.3 |
| Taiwan's sales by row | 10.3 | 42.9 | 7.9 |

It also flattens the optimum. With every Taiwanese signature crowded, at margin 1, the total was only 9.9. So we dropped the idea of measuring the false-candidate rate in the sample: a sample of 5,000 sees rates of 1e-7 a pair, and 1e-9 matters.
A limit of 1 at step 1 too cost 0.3 on `national`, as true pairs then pay for step 2.

## Stems by shape

The plan names a window for each shape of token, and no stem. It is 3.2 KB at 1,000 offices.

| `regional` | Signature | In all |
|---|---|---|
| No local area | 10.9 | 11.7 |
| Stems and local words, each counting as a token | 9.2 | 11.3 |
| Each counting as 13/16 | 10.2 | 10.8 |
| As 10/16 | 10.9 | 11.5 |
| 13/16, without local words | 10.1 | 10.9 |

Wrong guess: that local tokens would be nearly free slack. At full weight, 30% of the records were crowded. We put that down to copies filed away from home, which share all local ranks with 50,000 others.
A first rule also took skewed parts of dates and sums for stems. That saved 0.16 in a large batch and cost 1.1 in one of 50, so a stem must now be rare abroad.
Listing local words gains only 0.1 to 0.2, because the code learns an office's common ranks anyway.

## What did not matter

- **How deep to list.** Down to one record in 100, 1,000 or 10,000: within 0.2, except on `mixed`, whose passages need 1,000 (19.3 against 22.5).
- **The sample's size.** 300 records an office did as well as 1,000.
- **Weighing common ranks less**, so that look-alikes start longer. It gained 0.2 on `mixed` at limit 3, nothing at limit 1, and was deleted.
- Not tried: an order for each cell. Most plans have one cell.

## Resolution and margin buy time

Bytes, and the owner's microseconds of CPU for each signature in a first run. One run each, on a machine with a load of 30 to 140, with the first version of the join, which did not know the local area.

| Resolution, margin | `national` | `tabular` | `zipf` | `national`, 5 million | `tabular`, 5 million |
|---|---|---|---|---|---|
| 12, 4 | 11.0; 28 | 12.4; 47 | 12.1; 90 | | |
| 12, 6 | 12.3; 20 | 13.6; 46 | 13.2; 29 | | |
| 16, 4 | | | | 12.0; 100 | |
| 24, 2 | 11.6; 46 | 13.5; 22 | 13.2; 83 | | |
| **24, 3** | 12.3; 22 | 14.2; 16 | 13.6; 44 | 12.4; 22 | 14.3; 41 |
| 24, 4 | 13.1; 21 | 14.9; 21 | 14.3; 26 | 13.2; 20 | 15.0; 35 |
| 24, 6 | 14.6; 11 | 16.3; 12 | 15.8; 13 | | |
| 48, 2 | 13.4; 16 | 15.6; 12 | 15.0; 58 | | |
| 48, 4 | 15.1; 9 | 17.1; 8 | 16.7; 10 | | |

A night's CPU follows the resolution alone: 48 takes 0.6 of 24, and 12 takes 1.5 to 2.5 times as much. At 50 million `national` records on 1,000 offices, 1,000 probes found 3% crowded at resolution 32 and any margin from 2,
where a signature took 12.6 bytes at margin 3. The settings above 20 million records are extrapolated from the table, not timed.

## An unseen notice

| Words | 0 | 15 | 30 | 58 |
|---|---|---|---|---|
| Steps of fixed length | 13 | 26 | 21 | 53 |
| Going on to the rank where a typical record's step before would end | 13 | 19 | 21 | 25 |
| But no further than a typical record's own step | 13 | | | 21 |

The notice filled every step but the last, which costs 48 bytes. With 15 words, step 1 left about one candidate each, just under its limit. The second rule took `mixed` from 15.5 to 17.6, as long records went through their listed passages; the third gives 15.3.
