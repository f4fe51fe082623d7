# 335. Former founders that have lost every copy of the roster found a second run log while no member answers

**Found by** comparing the limits of [187](187.md) with the promises.

**How it shows.** All founding voters have handed their roles on. Each then loses both disks and the roster beside its key, and they start while no other member answers. They say that no run is complete, and keep their log when the others return.

**Cause.** They have only their keys and `founding.json`, which names them as the voters.

**Why there is no fix.** Their files, and all that they hear, are exactly those of the first day, when the other members have yet to enrol. They must found then, since enrolment needs them. So no rule can act differently in the two cases. Giving way later to a member's word would let any member's key stop or take the run log.

**Cost.** None, as nothing was changed.

**Test.** `FormerVotersTest.andDenyNoRunWhileNoMemberAnswers`, expected to fail.

Status: open. The operator can prevent it, by marking the present voters in `founding.json`
