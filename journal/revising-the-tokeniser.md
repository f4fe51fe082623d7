# Revising the tokeniser during an upgrade

## Problem

Bugs [461](bugs/461.md) and [466](bugs/466.md) change tokens. Nodes are upgraded one at a time, and offices that read a record differently would lose pairs unseen.
Audits, the review page and verdicts also tokenise the records of older runs again.

## Options

| Option | Why or why not |
|---|---|
| Change `Tokeniser.version()`, as 0.4.0 did | Safe, since the marks differ. But no run completes between the first node's upgrade and the last, and an audit of a kept run would report false errors |
| A new value of `--values`, which operators choose | The default of every existing cluster would stay wrong |
| Resend only the records whose tokens change | The plan, each chain and each published pair rest on one version having one token set. An office would have to write such records again under new sequence numbers, which `load` and verdicts take for corrections. Not built |
| Switch only when some record reads differently | It moves the full resend to a night that nobody chose |
| **A revision in `MatchSettings`, which follows the cluster version** | It is a change of settings, for which runs, plans, kept results and verdicts all have tested code |

`LogState` stores its settings in revision 0, and adds the revision as it hands them out. So the state's bytes are those of 0.5.0 for as long as such a voter may be there,
and no entry is needed. A run's report keeps the revision that it began with.

## Cost

The first run after the last node's upgrade sends every signature again, as a first run does. A cluster that reads all values as written has no revision, and resends nothing.
Revision 0 stays in the code, behind tests of the number, for kept runs and for verdicts.

A cluster of 0.5.0 with 9,000 records was upgraded one of three processes at a time, with a run after each. The runs moved 41 KB (the first), 9, 5, 44 (revision 1) and 6 KB.
All were complete, the oracle agreed with the first and the last, and verdicts held on both pairs that remained, one of which had changed tokens.
Of 9,000 generated records and 27,350 real parcels, two read differently: Chicago has a zone `T`. So the resend is nearly all waste, and is the price of using no new code for it.

Both revisions in one JVM, alternately; best and median of 31 rounds, in µs of thread CPU time a record, on a machine under heavy load:

| Records | Revision 0 | Revision 1 |
|---|---|---|
| `regional` | 4.0, 5.8 | 4.2, 6.0 |
| Pittsburgh | 2.7, 3.7 | 2.6, 3.5 |
| Chicago | 1.6, 2.4 | 1.6, 2.4 |
| Madison | 7.5, 10.5 | 7.8, 11.6 |

The first version was up to 30% slower, since every parcel number of digits and dashes went to two patterns. Counting its points first spares that.

## Which shapes

A rule by density, such as "six numbers with decimals in a row", would cover every form at once. It would also drop lists of amounts and areas without a word.
So a value is a shape only if its syntax says so, and bare numbers need brackets or four decimals. A lone `{"lat": .., "lon": ..}` still counts, as the same two columns of a table do.
`load` names any other field that is full of decimals.

## Revision 2

Bugs [2066](bugs/2066.md), [2067](bugs/2067.md), [2075](bugs/2075.md), [2076](bugs/2076.md), [2079](bugs/2079.md) and [2086](bugs/2086.md) change tokens only under roles or `none`.

| Option | Why or why not |
|---|---|
| Raise `ColumnRole.VERSION` | Verdicts' readings and `makesTheTokensOf` lack it, so old digests and pairs would pass for current |
| A new revision for all settings | Every cluster would resend everything, for tokens that have not changed |
| **A revision that only those rules take, at cluster version 4** | `MatchSettings` lowers a revision to the earliest that reads alike. Other rules keep their marks, plans and digests |

`EarlierForms` keeps the old reading, for kept runs, verdicts and a cluster that is half upgraded. Trials and suggestions take the cluster's revision.
A change of settings is now logged in revision 0, since an older voter refuses to decode a revision that it lacks.

`EarlierForms` gave the words of 46065827 for 30,000 random values in every role. Three voters of that release, with a rule by roles, one with `none` and a plain one,
were upgraded one at a time, with canonical values and again as written. The first run afterwards had revision 2, gained the missed pair and lost both false ones, and an audit of the next agreed.
The four verdicts on pairs that remained held. The one on a false pair lapsed, and stays in its history.
