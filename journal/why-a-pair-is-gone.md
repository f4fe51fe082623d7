# Why a pair is gone

## The problem

`pairs --gone` could not tell a correction from a deletion or from a changed threshold, and only the first two are anybody's work.

## Options

None but the last was built.

| Option | Cost |
|---|---|
| Offices say with each death whether it was a deletion, and results keep that | Bytes in every night and a new stored column, for a question that is seldom asked |
| Score the present records under the old rule | It is exact where a rule and a record changed in one night, but whole records cross the links |
| **Compare the two runs' rules, and ask the homes about the rest** | Chosen. An id and a sequence number for each record, and only when someone asks |

A changed rule explains its pairs without any call: 382,912 were listed in 2.4 s on 20 ms links. The price is that a record that was corrected in the night of that change is reported as `rule_changed`, and its finding is not counted as fixed.
That errs towards too few fixes. The reason is an export of its own, since scripts rely on the columns of `pairs`.

## Listing clusters

Listing the members of 1,812 clusters once took 173 s. With `clusters --members 100 --limit 10000`, 2,207 clusters took 1.5 s in each of three tries, on 25 offices with 20 ms links and a busy machine. The client was on loopback.
A worklist of their 2,507 pairs with two fields from each home took 1.8 to 2.0 s.
