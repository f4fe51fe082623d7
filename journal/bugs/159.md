# 159. A hundred calm nights fail the check of level disk use

**Found by** `scripts/nights -Dcalm=true -Dnights=100 -Drecords=20000 -Dday.kinds=CORRECTIONS`.

**How it showed.** Disk for each record rose by just over the check's 2%, from nights 33 to 66 to the nights after. It does under both protocols.

| Bytes a record | Postings | Signatures | Signatures, after the fix |
|---|---|---|---|
| Stores | 223.5, 225.7 | The same | The same |
| Work folders | 329.3, 337.0 | 40.8, 42.1 | 40.6, 41.2 |
| Results | 29.7, 31.9 | 29.1, 30.8 | 29.1, 30.8 |
| Run log | 9.0, 9.1 | 8.5, 9.3 | 8.1, 9.5 |
| Rise of all | 2.08% | 2.03% | 2.002% |

**Cause.** One thing grew without bound: under signatures, each dead version kept its name in its office's chain, at 2 to 3 bytes. Of the rest:
- The live records themselves compress worse as corrections add slips. Deflated, they take 210.4 bytes each on night 50 and 214.6 on night 83. That is more than the stores rise.
- Results level off at 30 to 33 from night 60 on. Dead clusters may take half of a segment.
- The run log swings with its snapshots, and keeps up to 1,000 reports.
- Under postings, work folders are a sawtooth: 300 on night 35, 319 on night 84, and 289 after the renewal. Single nights hold two indexes, and the second half has more of those.

**Fix.** A chain forgets the names of dead versions once they are one for every eight records (`Places.without`). A run of them takes two bytes or so.

**Tried or considered.** Deleting an office's base index once the new one is built would end the peaks under postings, but a run that then failed would cost a run from nothing. The check is as it was.

**What still grows.** A later run rose by 2.1% under signatures, which is 6.4 bytes a record, and by 2.5% under postings. As a control, we loaded new clusters with the live records of ten of those nights, five in each half, and ran each once under signatures.

| Rise between the halves, in bytes a record | After all the nights | From nothing |
|---|---|---|
| Stores | 2.3 | 1.6 |
| Work folders | 0.9 | 0.3 |
| Results | 2.1, for eight | 0.17, for one |
| Run log | 1.2 | None |

So half of the rise or more is the records' own, which any cluster would have. Results are nearly all one large cluster, whose members drift apart, and every night rewrites it. The run log's share is its reports, at about 200 bytes a run on each voter, until it has 1,000.
Those two take about three quarters of the check's allowance, and where the sawtooths stand decides the rest. The same command rose by 0.3% with `-Dseed=2` and by 1.3% with `-Dseed=3`. We found nothing more to free.

**The check** took the records' own growth for a leak. It now loads a new cluster with the live records of the middle night of each half, and takes that growth off. It also stopped rounding each part down to whole bytes. The 2% is unchanged.
One run under postings: 600.60 and 614.27 bytes a record, of which the control explains 2.91. That leaves 1.79%, so the margin is small.

**Cost.** An office reads a published run's batches once more, for their deaths.

**Test.** `BoundedJoinTest.anOfficesFilesDoNotGrowWithTheVersionsThatHaveDied`, which fails without the fix. `ManyNightsTest.diskStaysLevelOverAHundredCalmNightsOfCorrections` takes ten minutes, so only `scripts/nights -Dhundred.calm.nights=true` runs it.

Status: fixed. No other part was seen to grow without bound, but no more than 100 nights were run.
