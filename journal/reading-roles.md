# Reading roles

## Problem

Roles dropped what tells people apart ([3301](bugs/3301.md), [3307](bugs/3307.md), [3308](bugs/3308.md)), misread postcodes and dates ([3303](bugs/3303.md), [3306](bugs/3306.md)), and lacked the fields' spellings ([3305](bugs/3305.md)).
Words that are dropped wrongly make strangers equal. One that is kept wrongly only lowers a score, or parts two records under `same`. So a word stays in doubt.

## The fields' spellings first

Roles now take the steps of `docs/records.md` before their own. "Values with the same tokens agree under a role" cannot hold for all values, and these exceptions are meant:

| The role heeds | Since fields would make these equal |
|---|---|
| The order of a date's or a code's parts | Parcels `12 5` and `5 12` |
| A price's sign, a phone's plus, an address's `@` | `-250000` and `250000` |
| The spaces and last zeros in a parcel | `406 022` and `406022`; `12.10` and `12.1` |
| A comma after a surname, `& Co` and `A/S` | `Harker, AG` and `Alder AG` |
| `True` as a word | The surname and `1` |

A time with an offset now moves to UTC first, as in fields. So two spellings of one instant agree, but `2019-03-14T20:00-08:00` no longer agrees with `2019-03-14`. Neither reading serves both.

## Names

| Option | Why or why not |
|---|---|
| Judge by letter case and accents: `Alder SA` against `Maria Sá` | Offices that write capitals would disagree with the others |
| Judge each column alone | A title in its own column would be a whole name, and stay |
| A library | ICU formats names and does not parse them. We know of no kept Java library of legal forms, and did not search further |
| **By place among the words of all columns** | Chosen. `SA`, `Co` and most pairs of single letters stay unless something else shows a firm |

At first two dotted letters always stayed, so `Tulp B.V.` missed `Tulp BV`, which a tester found at once. Now the six forms that are usually dotted go from a name's end, as they do without dots.
So `Harker AG`, `Harker A.G.` and `Sok Oy` still lose their last word, while `Rowan Timber Co` and `Olivar S.A.` keep theirs and miss the bare name. Nothing in those texts tells a firm from a person. `1017 DE AMSTERDAM` is as doubtful beside `8420 DE HAAN`.

`AS` was at first a form at any name's end, which paired `Mehmet As` with `Mehmet`. It now goes only from a firm, and so does `A/S`, which must agree with it. So `Alder A/S` misses `Alder`, as in 0.6.0. `S.A.` is joined, since cutting `SA` paired `Lena Sá` with `Lena A.S.`

In an address, a short list of abbreviations such as `P.O.` is joined, and `NW` is cut in two. Joining all single letters would merge a flat's letter with a street's, and cutting `PO` would give strangers' boxes one more word in common. Names have no such list ([3940](bugs/3940.md)).
Han numerals are read before the marks for year, month and day, except after those of the lunar calendar's early days and leap months. Folding turns `〇` into a space, so the first attempt could not read `二〇〇一年`, and would have taken `五〇年` for 5.

Chinese characters stay, in their simplified forms. As single words they would make `张伟明` equal `张明伟`, and as one word they would depend on spaces and on which column comes first. So each is paired with the next, in a ring.
`王伟` no longer meets `Wang Wei`. Indic, Thai, Arabic and Hebrew names stay in their scripts too, since ICU's plain Latin makes `कमल` and `कमला` one word.

## Phones, references and lines

libphonenumber needs a region for a number without a plus, and offices have none. So a number of eleven digits or more is tried as an international one, and loses its prefix if it is then valid. Brazil's own numbers are tried first, since its areas 41 and 51 are also countries.
Two countries' numbers with the same national digits still agree, because each must agree with its national form. Hungary's trunk prefix 06 is known only by the space after it.
A reference loses only known labels and words before a colon. An unknown label therefore parts two spellings, where before any letter was lost.
Address parsers such as libpostal are native code with gigabytes of data, so the postcode is found by its neighbours.

## Quality

Each row is one run on a local cluster, scored against the data's own keys.

| Data | Program | Rules | True pairs | False | F1 | Clusters' F1, largest |
|---|---|---|---|---|---|---|
| `febrl4` | 0.6.0 | Suggested by 0.6.0 | 3,715 | 7 | 0.9940 | 0.992, 4 |
| | Revision 3 | The same, or suggested anew | 3,715 | 7 | 0.9940 | 0.992, 4 |
| `hist50k` | 0.6.0 | Suggested by 0.6.0 | 114,263 | 763 | 0.6656 | 0.808, 67 |
| | Revision 3 | The same | 114,210 | 764 | 0.6654 | 0.808, 67 |
| | Revision 3 | Suggested anew | 114,010 | 706 | 0.6647 | 0.804, 97 |

So `hist50k` loses 53 true pairs on balance. Most of those that we read have a title beside a lone surname, as `Mrs Crosland` against `Camilla Crosland`. That is the price of telling `Mr Harker` from `Mrs Harker`, and `MS Harker` from `DR Harker`.
The first version kept every such title, and lost 181. `Sir`, `Prof` and `Rev` now go, which was chosen **on this set**.
The last row also has other changes to suggestions. Its greedy search chose other rules, as it had once before from a small change of names.

Reading takes longer. Best of seven alternate rounds on a busy machine, in µs of thread CPU time a value, on the labelled sets and three cities' parcels:

| Role | Revision 2 | Revision 3 | Distinct values that read differently |
|---|---|---|---|
| `name` | 0.6 | 1.6, and 6.3 before plain text was spared the patterns | 113 |
| `address` | 0.9 | 1.1 | 0 |
| `birth_date` | 1.2 | 2.2 | 0 |
| `parcel` | 2.4 | 4.8 | 0 |
| `postcode` in a line | 5.0 | 12.4 | 0 |

## The upgrade

It is a [revision](revising-the-tokeniser.md) that only rules by roles take, at cluster version 5. Revisions 1 and 2 give the hashes that 0.6.0's own jar gave for 10,000 random records in every role.

Three voters of 0.6.0 with 9,016 records, a rule by roles, one with `none` and seven verdicts were upgraded one process at a time, with a run and an audit after each. That was done twice.
The runs kept revision 2 and their pairs until the last node, and moved 13 to 23 KB. The next had revision 3 and moved 34 to 35 KB, against 51 to 59 for the first of all. It gained the missed pair and lost both false ones.
The five verdicts on pairs that remained held, two of them on records that were rewritten then. No finding counted as fixed, and an audit of the last run of revision 2 still agreed.
