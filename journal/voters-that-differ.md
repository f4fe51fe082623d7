# Voters that differ

## The problem

Every read compares a voter's state with the leader's. In 0.5.0, voters that differed froze the log, chose a donor, and all adopted its state. That was written to mend what [bug 1](bugs/1.md) had done.
But a difference means that some code applies entries wrongly, and a rule that picks the donor can spread the wrong state as well as the right one. It also hid such bugs from the tests, which passed after the mending.

## Options

| Option | Verdict |
|---|---|
| Keep the mending | It overwrites the only evidence, by a guess |
| A voter that differs sets its log aside and catches up by itself | If the leader is the odd one, both followers give up the right state |
| A voter that differs stops, and an operator moves a log away | Chosen. One odd follower costs no service. An odd leader stops the cluster, and all three states are kept |

The first version compared every barrier. After an odd leader, the right voters then met its marks again in their own logs, and stopped at every start. So a voter compares only once it has caught up, which is before any read.

## What stays

- The entries of a mending still apply, since logs of 0.5.0 may hold them. A leader takes no new one. A mending that is under way when the last old voter is upgraded cannot end, and the voters say to go back for it.
- The rescue of displaced verdicts was to go too. But `SpoiltClusterTest` shows that replaying a log of 0.4.0 can refuse verdicts that were acknowledged, with no voter differing. Without the rescue they would vanish unseen. It only appends verdicts, and only from logs and snapshots of earlier releases.
