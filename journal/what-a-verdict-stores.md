# What a verdict stores

**The problem.** A verdict lasts for good, but pointed at things that go: kept runs, sequence numbers, rule names, a cluster's first 16 records. Where one had gone, the code guessed "changed" or "unjudged".

## The model

A verdict, withdrawal or assignment is a **word** about the tokens that its auditor saw. A subject shows the newest word that is about its tokens.

| Stored | When | It answers |
|---|---|---|
| The run, its tokeniser, fields and values, and each office's cutoff and newest sequence number | With the word | Where the offices find the judged text, and whether a record was written since |
| The ids of all records | With the word | Which records a finding or an erasure concerns |
| A digest of the tokens, and one for each field | Moments later, by the leader | Whether other versions have the judged tokens, under any later settings, when the offices no longer have the text |
| Whether some versions have those tokens, under which settings | When a result first has them | So that reading asks no office |
| Which records a change of settings, a retirement or a loss has parted | With a lapse, and at later changes | Which findings are not fixed, though they match nothing |
| The partners of a cluster's records that had at most 16 | Moments later, and with a lapse | On which pairs a finding rested |
| Each change of rules, in the run log's state | At the next request for a run | Whose words count under which name |

A word holds, differs, or is not known to do either. The third makes its subject **pending**, in every read, and no bulk write touches it.

Most cases need no office. A version's name lasts only while its tokens do. So if a result names a record by a write between the judged one and the judged cutoff, it has the judged tokens, whatever the settings.

## Not chosen

| Option | Why not |
|---|---|
| Fetch digests before a run is published | A verdict may come after the publication, on an older run or an interim result, so pending is needed anyway. And a run would wait for an office that has done its part |
| Fetch them while the verdict is saved | Saving would wait for two offices, and fail while one is away |
| Copy a verdict to a renamed rule | The copy and the original then disagree. That was three bugs, and the copying made *Judge all* unsafe for minutes |
| Answer 503 until all is carried | One absent office would stop all reviewing |
| New kinds of event | Voters of 0.4.0 could not read them. It ignores bytes after an event's last field, and a carrying from no versions |
| One digest of all fields | Built first. After `fields` was narrowed, a verdict whose other fields had changed stayed pending for good, in 2 of the model test's first 8 seeds |

## Costs

- By the layout, a pair's verdict takes about 250 bytes instead of 120, and 9 more plus the name for each field of its records. It is three events instead of one. A cluster adds its records' ids.
- For each judged record its office sends 8 bytes, and 9 for each field, and is sent the id twice. That happens once for the verdicts of 0.4.0 too.
- A new leader goes through all verdicts once, and a change of settings makes each voter index them anew. Neither was timed on the 10 million verdicts of the benchmarks.

## What is left

- A record that is edited in the very night in which the offices of all its partners retire or accept a loss does not count as fixed.
- If an office is away from the verdict until it has forgotten that cutoff, and the record was rewritten, the pair stays pending until someone judges it.
- Release 0.4.0 stored neither members nor digests. They are fetched if a kept run still shows the verdict. Otherwise a large cluster's findings reach only its first 16 records, and an erasure [names its note](bugs/119.md).
- Who is parted by new settings is found from the results before and after them. If the first is gone before a leader of this release has looked, the records of a verdict that had lapsed earlier may be listed as fixed. Only [lapses of 0.4.0](bugs/316.md) are guarded against that.
- A voter of 0.4.0 does not see verdicts under a rule that a later leader has renamed, so rules should not change during the upgrade.
