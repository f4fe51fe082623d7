# One verdict for two records

**Problem.** Each rule had its own verdicts. A pair could be distinct under one and duplicate under another ([3204](bugs/3204.md)), and every count was multiplied by the rules ([3205](bugs/3205.md)). 385 lines decided which rule had taken whose place.

**Decision.** Stored events stay as they are, under their rule's key. A subject's histories under all keys are read as one. A new verdict lists the rules that have its records together, in facts which 0.6.0 decodes and passes over.
It was first filed under the first of them. But two runs can differ in that, and the run log finds racing writes by their key. So from cluster version 5 on it is filed under no rule.

**When does it hold?**

| Option | Why not |
|---|---|
| Under each rule apart | Two texts, each judged, can be mixed into a third that fits one verdict under each rule |
| While any rule reads the judged words | It would hold on words that nobody saw, and that another rule compares |
| While all present rules do | A new rule on a field that was edited since would end it, and so add work |

Chosen: while all do that had the records together when they were judged, and still have. If none still has, all present ones decide.

**Clusters.** Rules' clusters overlap without being equal. Each judged cluster is laid over the others as a *part*, which the index already had for clusters that grow. To store a verdict for each pair would have been simpler, but a block of 50,000 has a billion.
We first meant the newest of two overlapping verdicts to count. Entities would then have had to list the pairs that a later confirmation spares within a distinct cluster. So instead one invariant holds: *a confirmed cluster and a distinct one never both stand on a pair.*
A later distinct voids the confirmation, as before. A later confirmation is refused. If they meet in any other way, as through an upgrade or an edit that is undone, the confirmation is *in conflict*: it is pending, and gives no finding.

**Migration.** Nothing is rewritten. An earlier release's verdict replaces another only if its author was shown that one: under the same rule, or under the rule that was most like it after a renaming. Verdicts that differ and of which neither replaced the other are in conflict, and a distinct one among them keeps the records apart.

**Costs,** none of them measured. Under several rules, each result's index is built anew and not from the night before, and counting an office's records reads its paired ids once after each verdict. A verdict stores one reading for each further rule.

**Not changed.** A run's `pairs` and its charts still count the rows of `nearjoin pairs`, which has one for each rule. The list of clusters still has each rule's.
