# What became weaker between 0.5.0 and 46065827

A model that wrote none of it judged 32 weakened promises and the loosened tests, by reading alone. Most weakenings were needed for safety, or are stated choices, and most changes of tests mended the tests' own races. These hide something:

| What changed | What it hides |
|---|---|
| Witnesses, not a majority of the voters, hold an office's position | Writes are lost unseen if the office goes back with its witnesses, or resumes from a snapshot of its memory while they are away. That was traded for speed |
| A cutoff may wait for one witness, and five voters are advised | [2026](bugs/2026.md) and [2025](bugs/2025.md) |
| A writer renews itself by default | A stolen secret does too, until it is revoked |
| A few dates in the other order stay as written | They are named, but can miss pairs with exit 0 |
| The musts for a large cell's time, and for a night with an unseen notice, are gone | Nothing bounds those times |
| `JoinTest` deletes only live records | Under postings, deleting absent ids costs a first run |
| The failing tests of [446](bugs/446.md) and [448](bugs/448.md) were replaced | Slow clocks can evict a kept night, and a dead reader holds a download's heap for ten minutes |
