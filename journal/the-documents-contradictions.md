# Where the documents contradicted each other

## In 0.4.0

There were 17 such places. The product now keeps the stronger statement wherever it can. Elsewhere the stronger one was false by design, and both places now say the same.

| Subject | Outcome |
|---|---|
| Old results | Every released format opens. The runbook's advice is for a result of a *later* release |
| Records leaving their office | Auditors must see them, so "never" was false. [Access](../docs/access.md#between-nodes) lists what leaves |
| The 10% under rules | It holds for the default settings, as a rule at a low threshold can make most records pairs |
| The stand-in's links | The README names the one link of 100 Mbit/s |
| Repeating calls | The stronger one: a repeated erasure spares later writes, and a repeated invitation leaves the first token good. A late write without a token is [bug 16](bugs/16.md) |
| Every field in the OpenAPI document | The stronger one. `DocumentedAnswersTest` holds the auditors' answers to it |
| `ANY_ROLE` and `PUBLIC` | Both are defined, and the table of roles says what any role may read |
| Auditors' reads | Only an admin gets the text of a record in no pair, and the OpenAPI document says so |
| Revocations | A node catches up at each contact with a voter. One that is cut off cannot know, since it must go on taking writes |
| Keys | Those that `enrol` makes never leave. Those of `authority issue` are copied by hand |
| Erasure | The stronger one: it reaches the run log and old notes, or does not exit 0 |
| Too many pairs | The stronger one: the run fails, and no node exits |
| A voter's heap | It also limits one cluster, and a run says so |
| New and gone pairs | Against the night before, everywhere |
| Hidden verdicts | Only the office can tell that a rewritten record has the same tokens. Until it does, the verdict shows as pending, never as none |
| An office's cost a night | 2 KB for each owner, within 5 KB in all |
| Rolling upgrades | The guide to deploying names the exception of 0.3.0 |

## In 46065827

A reader of that manual found 28 more. This is what the manual says now.

| Subject | Outcome |
|---|---|
| 1. Skipped offices | The stronger one: runs fail until `office confirm`. [2348](bugs/2348.md) has what remains |
| 2. The number of voters | One, three or five, and three can become five |
| 3. Late writes | The stronger one: once an office has forgotten a deletion, a create takes a token too |
| 4. Interim results | Readers get one only by asking. A check names its run, which may be an interim one, since its pairs are verified |
| 5. A standby's takeover | The claim of no resend was false, and is gone. The benchmarks have the bytes |
| 6. Hubs | A run needs enough voters and witnesses, but no particular hub |
| 7. `sync` only reads | It only reads the tables. The page of `sync` says what `--follow` makes |
| 8. What leaves an office | The table of access lists the names, placeholders, examples and questions |
| 9. Entities of every run | Unless they are lost, in both places |
| 10. Erased ids | The stronger one: a voter whose disk goes back drops them |
| 11. Repeating calls | Safe under the same key. The API names what a new key or a new token changes |
| 12. Parameters and statuses | The OpenAPI document has the headers, and the table has 429 |
| 13. Growth | Gradual growth seldom renews the plan |
| 14. A clerk's records | Those of confirmed findings |
| 15. One JSON value | `pairs` and `check` print one a line |
| 16. Exit 9 | Over a limit, or refused so as to protect records |
| 17. Writing while cut off | After a start, an office needs a quorum even with no witnesses |
| 18. Who witnesses | Voters and hubs first, and the changelog opens UDP at all witnesses |
| 19. The headline | It is of the whole registry's run, and † marks figures of 0.4.0 |
| 20. Small figures | 29 bytes a signature, and 2 to 3.5 KB for an office's night |
| 21. Revocation | The command exits 5 and names nodes that have not heard. A cut-off node stops after 7 days |
| 22. New and gone pairs | Against the night before, which is the run's `base` |
| 23. Kept runs | So many nights, and as many reruns |
| 24. When settings hold | From the next run, and `--witnesses` at once |
| 25. `--plan-for` | In the next run that has 5,000 records |
| 26. `--interim` | `audit` refuses it, and `entities` does not offer it |
| 27. `status --check` | It fails on any problem or warning, and on a credential that ends within 30 days |
| 28. The voters' backup | Both places list entities, links and credentials |
