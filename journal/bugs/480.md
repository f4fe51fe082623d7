# 480. *Judge all* marks a cluster distinct whose pairs are all duplicates

**Found by** using the page of 0.5.0.

**How it shows.** Judge all 11 pairs of a cluster as duplicates. It is still listed under *Without a verdict*, with nothing to show for the work, and *Judge all* marks it distinct. Its pairs go on giving findings.

**Cause.** A pair's verdict comes before its cluster's, but nothing that showed or gave a cluster's verdict knew of the pairs'.

**Fix.** The index of verdicts already has the judged pairs of larger clusters. `JudgedPairs` counts them for a cluster, and they go wherever its verdict does:

| Where | Now |
|---|---|
| The row, the cluster's form, *Compare*, a finding, the members in `nearjoin clusters` | Show the counts |
| `POST /v1/verdicts` | Leaves out a cluster in which a pair has another verdict or a pending one, and counts it in `pairs_differ` |
| The dialog | Names such clusters before *Apply*, through the new filter `verdict=pairs` |
| A verdict on one cluster | Asks first if it denies a confirmed pair, or if every pair has another verdict |

A worklist and the findings already took the pair's verdict first.

**Considered.** Deriving a cluster's verdict from unanimous pairs. It would have no author, note or history, and would change what stored verdicts mean. Refusing every difference would end a documented use: confirm a cluster, and clear its one stray pair. Asking at every difference would put a question into that use each time.

**Cost.** A program that confirms in bulk must now confirm singly a cluster in which it has cleared a pair. A list with a larger cluster reads the index of verdicts.

**Test.** `JudgeAllTest`. `VerdictModelTest` checks which clusters a bulk verdict leaves out.

Status: fixed
