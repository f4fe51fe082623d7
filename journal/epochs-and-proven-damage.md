# The run log has epochs, and only proven damage sets it aside

## The problem

Checks of 0.3.0 lost acknowledged entries in three ways. Two voters that had gone back were trusted, and reused terms, so the third took its old log for theirs and served it.
Voters that were short of descriptors set intact logs aside. And full disks emptied Ratis's term file, which also counted as damage.

## Telling histories apart

| Option | Why not, or why |
|---|---|
| The cluster's id on the folder | Used, but it only tells authorities apart. It says nothing of two histories of one cluster |
| A random epoch in a logged entry | Every Raft message would have to carry it, since the third voter may be cut off and never restart. It would also have to be compared before Raft's own rules |
| A running hash of the entries | It finds a divergence only after the log was followed, and does not stop the wrong log from winning an election |
| **The epoch in the term's high bits** | Chosen. Every message and entry has it already, a later epoch wins by Raft's own rules, and log matching is sound again |
| A new epoch at every restart of all voters | It would also cover voters that all go back together. But an old leader's uncommitted tail would then set its log aside in ordinary recoveries, which is one more lost disk |

The price is by arithmetic: a term takes nine bytes instead of one, so about 30 bytes more for each append and its answer.

## What went wrong

- **An index is not a place.** A returning voter was ready once it had applied the index of an entry that the leader committed for it. Its old log was longer, so it had done so at once.
  The tests missed the moment. On real processes it checked its results twice, which gave it away. The wait now compares the term too.
- **Ratis's lenient reader was part of the fault.** It catches any `IOException`, returns no entries, and the file is then deleted. Sorting its exceptions by message seemed brittle, so we parse the format.
- **A wrong guess about a lock.** To find a candidate that had failed to store its term, we compared the two terms under the server's lock. A candidate locks another object, so healthy voters were reopened during elections,
  and one lost an operator's trust that way. The mismatch must now last six election timeouts.
- **The first trial with full disks showed nothing.** It killed a voter that may not have led, and no term file was emptied. Only a dead leader makes the others stand.
- **With full disks among the random faults, 15 of 96 scenarios failed,** all alike: a run waited for any office's disk, but failed on the leader's own.
- **A new epoch cost an election.** Ratis has no call that raises a term without restarting its timer, which would add 10 to 20 seconds to a founding at the default timeout. It is done by reflection.
- **A gate at the leader alone let an entry through** in a trial with two builds: the leader ran the older one, which did not know that the entry had to wait. The sender checks too.
- **Silence passed for agreement.** A voter learnt the members from its log once no voter that answered disputed it. One that started alone with a foreign log so spread the foreign members, and runs failed.
  Four of 100 fresh seeds had that symptom. We guessed that the foreign log had won the founding, and made the fault wait for the first write. Then 2 of 400 scenarios failed alike, one of them well after founding.
  A voter now waits until most voters hold its history, or it has caught up. Waiting for the catch-up alone was not tried, since a voter may need its log's addresses to reach the others. `DivergedLogTest` fails without that rule.
  Before the founding, two empty voters beside a full one are just what a lawful recovery looks like, so they [wait for an operator](bugs/248.md).
- **Two against one was no majority.** In one of about 1,700 seeds a voter got a foreign log during a replacement, while the fourth voter was still empty, and all waited for an operator.
  Half the voters now outvote a log if another voter is empty. With an odd number of voters nothing changes.
