# The generator

## Problem

Every byte figure is a share of generated data, so the generator can fake any result. It must also feed 50 million records to the nodes and
again to the oracle, on a machine with no room for 40 GB of files.

## Records as a function

A record is a pure function of the seed, office, index and day. Only a day's corrections and deletions are stored. The alternative, one random
stream for each office, is simpler, but a copy needs its source from another office, and a correction needs a record from the past.

A copy is edited one word at a time, with the real tokeniser measuring after each step. Counting edits instead would miss: a respelt word that
occurs twice gains a token and loses none. For exactly 0.8, the margin `5 * overlap - 4 * union` must reach zero. A lost token costs 5 and a gained
one 4, so an edit is refused if it leaves a margin that no such sum can use up.

## Reaching the limits

The limits were fixed beforehand: 570 to 630 bytes, and at least 68 distinct tokens. The text was settled before the cluster could run, so it was
never fitted to a result.

| Standard text | `regional`: bytes, tokens | `sparse-ids` |
|---|---|---|
| Varied prose | 568, 77.7 | 531, 73.8 |
| Repetitive, as legal text is | 608, 66.2 | 574, 62.5 |
| **The same, with "said", "such" and a few labels** | **622, 71.3** | **592, 68.2** |

Both profiles share the text, and `sparse-ids` must still reach 68 tokens, which is what puts `regional` near the top of the byte range. That is in
nearjoin's favour, by 4% against 600 bytes. Against it, 71 tokens make a prefix of 15, where the byte model assumed 14.

The guess was that `xz -9` would give 15% to 17%. It gives 11%, because whole forms repeat exactly. Real land files give 8% to 28%, so it was left:
it makes compress-and-ship a harder rival. Unique tokens came out at 1.8 a record, below the 3 of the real assessor's file, which is again the harder side.

## What it leaves out

Real new records would mostly carry today's date, an unseen token that is at once very common. Here that happens only from a `drift` day on.

## Commits

Only the chosen text was committed (`9298f7e`). The other two were not, nor was a random stream for each office.

## Tables, mixed lengths and notices

The first profiles all had standard text and tokens that belong to one office, and the posting protocol's saving rested on the latter. On a million records in 20 offices (seed 2201), release 0.3.0 moved, by the outside count and with cold nights:

| Profile | First run | `xz -9` | A night | A night with a notice of 30 words | The day under zstd, with a dictionary |
|---|---|---|---|---|---|
| `national` | 5.75% | 11.3% | 0.202% | 0.259% (15 words: 0.224%; 58: 0.378%) | 0.152% |
| `tabular` | 10.34% | 12.6% | 0.260% | 0.370% | 0.160% |
| `mixed` | 15.95% | 10.3% | 0.615% | 0.528% | 0.136% |

`tabular`'s columns are drawn independently, so that no cut can split it. Its first form had 461 bytes a record. It got nine more columns of common words, not more numbers, since rare tokens make a join cheaper.
`mixed`'s forms have passages of at most 38 words. With 8 tokens of its own, a form of 64 shared words would match every other, and the profile would be one more storm.
