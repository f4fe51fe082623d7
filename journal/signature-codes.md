# Coding signatures, and verifying pairs with them

**Problem.** The model spent a coded bit on every rank, hundreds for each signature, and gave no credit for order or for look-alikes. Owners decode everything, and offices may have only the C1 compiler.

## Batches

| Choice | Why, or what it gained alone |
|---|---|
| One step a rank, from a table of survival chances | Signing takes 4 microseconds, encoding 4 to 5 and decoding 2 to 2.5, with C2 on a busy machine. A binary tree over ranks would take about eight decisions a token, and was not built |
| A later layer's bytes choose the order of the one before | log2(n/e) bits: 1.8 bytes in a batch of 50,000. A test holds it to 85% of that at 8,000. Sorting the batch would need a model that does not adapt, or a trie with binomial splits |
| Sizing that layer from a trial of 256 runs | Failed: the trial's learning cost made the layer too small, and Taiwan by county took 4.05 bytes, not 3.83. The trial now has up to 2,048 runs |
| Priors from the plan | `national` takes 10.7 bytes in a batch of 50,000, 11.8 in one of 600 and 12.9 in one of 50. The lost order explains about 0.8 and 1.3 of that. Trust of 40 or 150 hits made no difference |
| Classes of sizes, each with a level of density | `mixed` 12.2 to 11.4, a second generator 10.4 to 10.1, `national` nothing. Two, four or eight classes to a doubling hardly differ |
| Runs of look-alikes | With 200 clusters of 500, a member's three later steps take 3 bytes together. Step 3 alone takes about 48 for a record with no look-alike |

## Verification

A pair with d differences cost about 38 + 8d bytes: power sums from both ends, the locator back to both, and digests. But the owner already holds signatures that show most of the differences.

| Bytes a candidate | `national` | Taiwan's sales by row |
|---|---|---|
| Sums for every difference | 92 | 50 |
| Drop what the signatures show, then sums, unless both are whole | 51 | 29 |
| The same with three spare sums, not one | 54 | 31 |
| Try the digests first whenever the signatures show no more | 50 | 29; 27 at step 2 |
| Ask a record once for all pairs with the same question | 51 | 29; 24 at step 2, 13 at step 3 |

The first row is from whole runs, the others from the messages alone. A wrong guess costs a round, so a pair can now take five rounds where it took three.
The two digests are 16 of the bytes that are left. One digest for many pairs would save most of them, but two wrong pairs could cancel unless each had a salt, so it was not built.

A cluster is cheaper as pairs or as a block, depending on its size. In whole runs on 300,000 of Taiwan's sales, by the outside count:

| Limits of steps 0 to 3 | Bytes a record |
|---|---|
| 1, 2, 2, 2 | 27.7 |
| 1, 2, 3, 3 | 26.3 |
| 1, 4, 8, 8 | 26.5 |
| 1, 2, 3, 6, with shared questions, as in the rows below | 25.7 |
| **1, 2, 3, 12** | 25.3 |
| 1, 2, 3, 24 | 25.2 |
| 1, 2, 6, 12 | 26.0 |

Members' tokens then take 1.1 bytes a record, not 4.3, so coding them by column was not worth building. All 1.29 million sales went from 42.1 bytes a record to 32.1, or 15.8% of the data. That still loses to xz, at 12.9%, or 15.3% with ids:
the file has more pairs than records. Of the 32.1, result copies are 8.2, verification 7.7, signatures 6.0 and crowds 3.6.
