# 481 to 490. Ten smaller faults of the review page

**Found by** using the page of 0.5.0. None lost stored data.

| Bug | How it shows | Cause | Fix | Test |
|---|---|---|---|---|
| 481 | An assignment's note is neither shown nor exported | Answers dropped a stored verdict that had no finding | It is `assignment` in answers, stands above the records and in *History*, and fills `note` and `by` in exports | `JudgeAllTest` |
| 482 | A repeated *Judge all* says "Saved for 0 clusters" | The first call had saved them, and taken them off the list | The node counts what this user has given since the list's revision (`saved_earlier`) | `JudgeAllTest` |
| 483 | A reopened finding has no records and no link | Only confirmed ones were compared | Both are there for an auditor | `FindingRecordsTest` |
| 484 | "Open it" drops the filters | Its address was only the run | Every link to another result keeps the view and filters, and follows later changes of them | `SmallWindowTest` |
| 485 | `P` skips the cluster just judged | It asked the list, which that cluster had left | The page remembers what was judged from each list | `FindingRecordsTest` |
| 486 | After Enter, `N` is typed into the note | The field kept the focus | Every form leaves its field when it is sent | `FindingRecordsTest` |
| 487 | Findings are exported only as CSV, and not from *Exports* | Each button named its own format | Every export has both, and the tab has findings | `FindingRecordsTest` |
| 488 | "Run 7 is newer" beside "An erasure has changed run 7" | With no result on show, the news began at run 0 | It begins at the run in the address | `SmallWindowTest` |
| 489 | A mistyped id and a record without duplicates get one answer | A result names only records that matched | After a miss the offices are asked (`ask=offices`). One that is away is named | `FindingRecordsTest` |
| 490 | *Compare* does not trim an id | Only the look-up did | The node tries an unknown id without its padding. An id that really has spaces still comes first | `FindingRecordsTest` |

**Considered.** For 482, comparing the list's length before and after, which would count a colleague's verdicts too. Only the first step counts, since each later one would read all the earlier steps' events again.
For 483, showing a clerk the records too. The other office's record may have been edited since, and no auditor has handed over that text, so the page says why they are missing.
For 489, always asking the offices. A script that looks up many ids would then wait for an absent office at each miss.

Status: fixed
