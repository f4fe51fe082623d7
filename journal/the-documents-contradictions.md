# Where the documents of 0.4.0 contradicted each other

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
