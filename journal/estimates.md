# What a suggestion and a trial may claim

## The data

Beside two public sets, a generator that is not committed made owners: families, firms, slips, gaps and moves, with a duplicate for a sixth of the records.
Some sets add *branches*, which are different owners that often share a name and a phone. Others add a *body*, which is one owner with thousands of records.
Each figure is one run of unedited rules on a local cluster, on a busy machine. All sets were looked at during the work, so none is held out.

## Precision without labels

`rules suggest` gave the mean of its model's chances as a precision. That cannot show the model's own errors.

| Records | Claimed by 0.6.0 | True |
|---|---|---|
| `febrl4` | 0.995 | 0.998 |
| `hist50k` | 0.992 | 0.993 |
| 200,000 | 0.934 | 0.895 |
| A million | 0.929 | 0.873 |
| A million, with five bodies and branches | 0.997 | 0.990 |
| 60,000, with branches | 0.974 | **0.295** |

| Option | Why, or why not |
|---|---|
| A range from the sample's size | The error is a bias, which no larger sample lessens |
| A class for branches in the model | Branches with one name and phone are field for field a body with many addresses. Not built |
| A range once there are labels | The rules are fitted to those labels. Not built |
| None, and a pointer to `trial --ask`. Chosen | On the set with branches, where 0.279 was true, 100 answers from the generator's key gave 0.18 to 0.60, 0.13 to 0.50, 0.09 to 0.53 |

The recall went too: 0.46 was claimed for a true 0.77. The suggestion now says how many pairs lie in crowds. **The rules still pair branches.**

## Crowds

With a million owners nothing was learned, though a fifth as many sufficed ([3402](bugs/3402.md)). A key is unusable if over 0.1% of all pairs agree in it, or 0.8% under 500,000 records. One body with 5% of the records made every key of its own roles unusable.
This is the only cause that we could reproduce: a million records with few names, more slips, or several smaller bodies did not show it.

The table has the recall of the other owners' duplicates within the sample, with all offices in one process. The body has 5% of the records.

| Step | A million, no birth dates | 200,000, no birth dates | A million |
|---|---|---|---|
| 0.6.0 | No rules | 0.57 | 0.79, and the body's pairs unseen |
| Keep five probes of a crowded name, and damp their pairs that agree in a further role | | | No rules |
| Also damp the pairs that the model takes for duplicates | No rules | 0.04 | 0.31 |
| Damp all of a crowded probe's pairs, take no strangers from among such probes, and scan again without them if they fill half the sample. Chosen | 0.76 | 0.71 | 0.85 |

We had guessed that the keys were the whole fault. But the body also filled the sample, and raised the cost of a false pair until no rule gained.
The second scan costs time: 72 s for that million, where 0.6.0 gave up after 19 s. On the other owners the precision is 0.81 to 0.87, where 0.6.0's few rules had 0.98 or more.

| Records | F1 of 0.6.0 | Now | Pairs suggested | Three trials' ranges | Pairs of the run |
|---|---|---|---|---|---|
| `febrl4` | 0.994 | 0.994 | 3,740 | 3,276 to 4,288 | 3,722 |
| `hist50k` | 0.666 | 0.664 | 113,825 | 97,968 to 131,938 | 114,538 |
| 200,000 | 0.835 | 0.835 | 14,740 | 10,778 to 18,521 | 14,247 |
| 60,000, with branches | 0.427 | 0.413 | 12,978 | 6,849 to 26,645 | 13,897 |
| A million | 0.826 | 0.833 | 76,100 | | 77,105 |
| A million, with five bodies and branches | 0.961 | 0.965 | 2,735,714 | | 2,777,862 |

Each of the twelve ranges held. The roles' reading had changed meanwhile too, so the small differences in F1 may be its own.

## A trial's pairs

A trial added up its rules' pairs, which for `hist50k` is two or three times the pairs of records. It now scores up to 1,000 of the pairs that offices have named under every rule, and counts one that n rules find as an n-th.
A scan under all rules at once would be exact for its probes, but needs a new route and every probe's tokens again. It was not built.
An office names a probe's first four partners, so in large clusters the order of loading can bias the share. The range does not allow for that.

## Stock rules and twins

A long surname outweighs a given name, so all stock rules paired twins. Those on a place, phone or e-mail address now need equal initials. A birth date needs those and 0.65 of the name, or else 0.75.
Twins with the same initials still pair, as may those with a surname of some twenty letters. The loss of recall was not measured.
