# Absent and lost witnesses

## Asking cheaply

**Problem.** With two of five voters away, 30% of the offices lack a quorum of witnesses. [The rehearsal](rehearsing-the-registry.md) spent half of such a night's bytes on asking again.
There were two causes. Each retry of each office found the last inquiry failed, and made a new one about all waiting offices, which is quadratic. And the leader then called the office, for a refusal that it could foresee.

Now the leader calls only the absent witnesses, with an empty question, at most once a second. It makes a new inquiry when one answers, when the roster changes, or after a minute. An office whose evidence cannot be enough is not called.
An office's own check-in, which it repeats until its witnesses answer, backs off like the leader.

| Two voters away for 60 s, in `ManyOfficesBenchmark`, one run each | Before | After | A calm night |
|---|---|---|---|
| 1,250 offices: inquiries | 13.0 MB | 0.18 MB | 0.06 MB |
| Calls for cutoffs | 4.7 MB | 0.25 MB | 0.25 MB |
| All bytes | 19.0 MB | 1.7 MB | 1.4 MB |
| 5,000 offices: bytes between sites | 19.1 MB, before the run's end | 3.9 MB | 3.5 MB |
| The leader's CPU | 80 s, likewise | 24 s | 7 s |

We did not keep the present witnesses' answers and add the late ones. A witness may catch up and another go back between two answers, and that gap should stay seconds long.

## A voting hub that never returns

We read what each part does with a hub that stays silent.

| Part | Before | Now |
|---|---|---|
| Cells, standbys and slices | They move, and are copied again | The same |
| Witnesses | 60% of the offices had none to spare. Once another of their witnesses had restarted, each that restarted gave no cutoff, so no run completed | Other hubs take its place after ten minutes |
| The check of an office's address | A fifth of the offices asked that hub first every time, and a write after an idle spell waited a second for it | They stay with the voter that last answered |
| The start of a scheduled night | It waited 20 s for that voter's clock | 3 s |
| The voters' quorum; an erasure | One voter fewer to spare; it waits | The same, until `voter replace` and `office retire` |

| Option for the witnesses | Outcome |
|---|---|
| Replace the voter by a spare hub | Not built. It needs a spare, changes where clients and the authority must be, and excuses a witness that may only be cut off |
| An office vouches to a restarted witness that it holds all | Not built. It mends the cutoffs, but gives no spare witness |
| **Suspend the hub in the roster** | Kept. Panels follow from the roster, and a change of panels already loses nothing |

A former panel is read until its office has passed it and logged its position, and a suspended hub is not excused. So an office that restarted together with another of its witnesses within those ten minutes still waits for an operator.
That is right, since only the silent hub could show its loss, and `LostWitnessTest` has such a case. Nothing is suspended while two witnesses are silent, or where one is enough for a write.
The leader counts the minutes in memory, so a new leader begins again.
