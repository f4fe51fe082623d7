# What members remember when the voters forget

## The problem

A run log can go back: by a restore, a new founding, or old disks. Its roster then replaced the members' later ones, and with those went the last trace of joined offices, changed witnesses and revocations.
Testers showed nine bugs of that kind, from [2007](bugs/2007.md) to [2033](bugs/2033.md).

## The design

It holds from cluster version 4 on.

- The roster has an epoch, which is new wherever entries may be lost: at a founding, a restore, a start of all voters, or of the only one.
- A node that takes a roster of another epoch keeps its former one on both disks (`FormerRosters`). An office gives no cutoff until the log has that.
- The log knows at which version it left each epoch. So after a plain restart, a member asks one short question and sends nothing.
- One entry takes in a lost roster (`RosterRecall`). It merges revocations, adds that roster's panels as former ones, and keeps what the member itself has witnessed.
  If there are new witnesses to ask, runs under way fail, and offices need complete evidence again.
- The roster counts each name's retirements and returns. Counts merge by their maximum, so neither order nor clocks matter.
- A member's word admits and retires nobody. Where a count contradicts the list of members, runs fail until an operator repeats the join or the retirement.

## What else was tried or weighed

| Option | Outcome |
|---|---|
| Offices name dropped offices with each cutoff | Built for [1000](bugs/1000.md), and removed. It knew nothing of witnesses, and could not order a retirement and a return |
| An only voter renumbers the roster by its clock | Built first. `OnlyVoterTest` failed: an old machine's roster overtook that of the later founding, which no member then showed it. It now skips a random step of up to 2^20, and a millisecond is 2^14 versions |
| Compare rosters by digest | Cutoffs, reports and datagrams all carry the version. Making that unique changes none of their layouts |
| Hand in runs' numbers too | `CutoffMemory` already refuses a number twice. But see [2210](bugs/2210.md) |
| Revoked secrets' hashes in the roster | A backup may hold a secret from several renewals before. The name covers those |

## Costs

- A roster's version takes eight bytes where a young cluster's took one.
- Two histories of an only voter can still meet in one version, about once in a million rollbacks for each change that they made.
- Members are trusted more. One that lies about a former roster can revoke certificates and older credentials ([2334](bugs/2334.md)), and stop runs. It cannot gain a right or a vote.

## Leads

- A retirement could be hidden like the revocation of [2024](bugs/2024.md). Unique versions end both.
- A cut-off leader could show an ended run as running. The read is now confirmed first ([2023](bugs/2023.md)).
- Losses under `--witnesses 0` are the user's choice, and stay.
- The others are [listed apart](leads-voters.md).

`LostVotersSimulationTest` draws changes of members, witnesses and voters, and then a rollback, restore or new founding, with one voter and with three.
