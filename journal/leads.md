# The leads that came with release 0.4.0's bugs

Its testers listed what they suspected and had not shown. A number is the bug that a lead became. Later leads are in the files of their areas.

| Lead | Outcome |
|---|---|
| A flipped length byte cuts a lone voter's log | [189](bugs/189.md) |
| Damage on the mirror is seen only at a start | [True, and breaks no promise](leads-store.md) |
| An office notes a load up to any sequence | [223](bugs/223.md) |
| A file is swapped during a load | [193](bugs/193.md) |
| Users under `--row-security` collide | [64](bugs/64.md) |
| A batch, or an attempt at `erase`, lands late | [207](bugs/207.md), [179](bugs/179.md) |
| The protocol is read before `Begin` is logged | [True, and breaks no promise](leads-core.md) |
| Tokens are compared with the last run's; an accepted loss counts as a fix; a model of verdicts differed | [Gone with the new model of verdicts](leads-verdicts.md) |
| `--interim --new` compares with a rerun | [180](bugs/180.md) |
| Unchanged clusters are new under reruns | [200](bugs/200.md), [201](bugs/201.md), [281](bugs/281.md) |
| An interim result lacks pairs unsaid | [188](bugs/188.md), [213](bugs/213.md), [246](bugs/246.md) |
| A full or old disk loses a revocation | [124](bugs/124.md), [111](bugs/111.md) |
| An auditor is shown an unpaired record | [217](bugs/217.md), [221](bugs/221.md) |
| A join takes an unsafe API | [227](bugs/227.md) |
| A renewal overwrites an HTTPS key | [228](bugs/228.md) |
| Formulas pass through `export --fields` | [117](bugs/117.md) |
| An erasure restarts the 30 days of dead versions | [232](bugs/232.md) |
| Millions of pairs with long ids stall a run | [Slow, and no stall was seen](leads-bounds.md) |
| An erasure's entry, or the credentials, outgrow a message | [234](bugs/234.md), [229](bugs/229.md) |
| The token census and the log's dictionaries pass their limits | [263](bugs/263.md), [261](bugs/261.md) |
| A voter never stands again; a lost manifest stops all sweeps | [Both true, and fixed](leads-recovery.md) |
| Mixed JDKs halt a voter | [True, and it answers nothing wrong](leads-core.md) |
| A new voter has a `set-aside` folder | [233](bugs/233.md) |
| A new leader moves a cell too early | [215](bugs/215.md) |
| Long answers are silent for over a minute | [Commands wait for them](leads-verdicts.md) |
| Half-open uploads hold permits; a download link is spent early | [262](bugs/262.md), [222](bugs/222.md) |
| Surviving voters cannot move to a new authority | [165](bugs/165.md) |
| A passing fault of a database exits 2 | [204](bugs/204.md) |
| A node reports the expiry of a certificate that is not in use | [True, and fixed](leads-access.md) |
| Seed 5400010's stall; failures among 1,000 small answers | [Neither fails a run](leads-core.md) |
