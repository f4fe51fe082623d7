# Canonical values, folding and Chinese

## Problem

Copies of one record did not pair once a spreadsheet, a database or a web form had touched one of them: `18.00` and `18`, a date with and without midnight,
`&amp;`, a soft hyphen, `ł`. In one assessment roll only 385 of 5,336 rows matched their own copy. Some faults made false pairs: `53½` was `531`, and two
flats in one building matched through their shared outline. Tokens also depended on the JDK's Unicode version.

## Where to mend it

| Option | Why or why not |
|---|---|
| Rewrite cells in `load` and `sync` | Misses the API and what is stored already, and changes the record that an auditor sees |
| **In the tokeniser, for what has one reading** | Every way in is covered, and the stored record stays as written |
| **In `load` and `sync`, under an option, for what has two** | Whether `03/04` is in April is a fact about one office's file, which the cluster's settings cannot hold |

Numbers and dates are respelt word by word, so that it does not matter how values are spread over fields. Truth values are respelt only as whole values:
as words, `Block F` would equal `Block 0`. The price is that a field holding the initial `T` counts as `1`.

An HTML parser would drop `<unsurveyed>` as an unknown tag, so the library decodes only entities, and tags are a fixed list.

## Chinese

The 102,054 sales of Taipei in Taiwan's open data, dealt by row to ten offices, at 0.8. "One wrong character" is the mean similarity of an address to itself with one
Han character replaced. The tokenisers were throw-away code, and pairs were counted by the oracle.

| A run of Han characters is | Tokens a record | Pairs | One wrong character |
|---|---|---|---|
| One token, with its digits (0.3.0) | 24.6 | 19,242 | 0.33 |
| Cut after 縣, 市, 區, 路 and eight such, digits attached | 27.4 | 23,284 | 0.65 |
| The same, digits apart | 30.3 | 27,569 | 0.73 |
| **Cut by ICU's dictionary** | **37.6** | **55,795** | **0.72** |
| Overlapping pairs of characters | 48.6 | 122,861 | 0.76 |
| Single characters | 53.5 | 202,000 | 0.86 |

The rows have no labels, but finer cuts multiply the tokens of standard phrases such as 鋼筋混凝土造, so the further pairs are most likely other sales in the same building.
Character pairs, the usual choice of search engines, give six times the pairs for little more tolerance, and differ when one office writes spaces between words.

Cutting after address units is best on these files. It was rejected because it knows only addresses, and because it makes `山田太郎` equal `山田 太郎` only by ignoring spaces,
which glues a name to the address after it. The dictionary cuts where people put spaces, in any text, and serves Japanese and Thai too.

**It has a cost.** All of Taiwan, dealt by row, has 1,405,703 pairs where 0.3.0 had 361,156, and a run's bytes follow its pairs.
A registry that wants fewer should name the fields that tell sales apart.

## Time and memory

Both tokenisers in one JVM, alternately, over 20,000 records (Pittsburgh: 12,887); best and median of 21 rounds, in µs of thread CPU time a record, on a shared machine under heavy load:

| Records | Compiler | 0.3.0 | Now |
|---|---|---|---|
| `regional` | C2 | 3.5, 3.6 | 3.8, 3.9 |
| `regional` | C1 only | 6.6, 11.9 | 7.1, 12.1 |
| Pittsburgh's parcels, in short cells | C2 | 3.0, 3.2 | 3.6, 3.8 |
| Pittsburgh's parcels | C1 only | 3.9, 7.1 | 4.5, 8.1 |
| Taiwan's sales | C2 | 3.6, 3.9 | 8.1, 8.9 |
| Taiwan's sales | C1 only | 9.2, 13.2 | 20.7, 26.3 |

**ASCII is 7 to 18% slower, and Chinese takes over twice as long.** The pass that tested each value for ASCII is gone: the scanner now says afterwards whether the text was plain,
which pays for part of the respelling. Patterns run only behind a test of a few characters.

ICU is loaded in parts, each when first needed: 0.3 MB of heap for accents, 3.3 MB and 0.2 s for `Latin-ASCII`, and 2.1 MB for the Chinese and Japanese dictionary.

The first version kept each character's place in the original, for the review page, even when only tokens were wanted. A record full of U+FDFA, which decomposes
to 18 characters, then exhausted a heap of 48 MB. It now fits in 40 MB, and the slowest of 19 such records of 250 KB takes 0.3 s.

## Records without tokens

A mistyped field gave "complete: 0 pairs". The count is made by the office and sent with its cutoff, so that it is the same under each join protocol.
Reading each new record up to its first word takes 3 to 5 µs under C1, which would have stood before the whole join. So the office counts when a load or a pass ends, and at the cutoff reads only what came since.

## A second tokeniser

The oracle and the audit share the tokeniser with the nodes, so neither can find a fault in it. `NaiveTokeniser` was therefore written from the manual's rules, with regular expressions,
before its author had read the tokeniser's code. `TokeniserDuelTest` gives both values that are of a form that a rule names, or one slip away from it.

The first comparison differed on more than 40 of 20,000 values, and nearly always the manual had said too little:

| The manual did not say | Example |
|---|---|
| A tag may have spaces before its end, and a shape several between its numbers | `<br />`, `POINT(1  2)` |
| References ignore letter case, and an unknown one still loses its `amp;` | `&AMP;#39;`, `_X0041_` |
| A fraction sign is parted from a digit that folding itself has made | `①①` is two tokens |
| A time that is midnight once it is in UTC leaves the date alone | `2019-03-14 1:00 +01:00` |

One difference was in the code. The glance that spares most values the date patterns passed over a few that the patterns take, such as `2020-May-007t09:30`. It now covers them.
After that the two agreed on 2.1 million values of other seeds. The test cannot show that a rule is a good one, only that the manual states it.
