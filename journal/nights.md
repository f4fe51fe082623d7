# Sixty nights, renewal and idle traffic

Single nights had been measured, but nothing had shown that costs stay level for months, or when the order is renewed. `scripts/nights` does that on real
processes. All bytes here are the outside count, from one run each on a crowded machine. Bytes repeat within a few percent; times mean little.

## What the first long run found

Every night was exact, and so were `--new` and `--gone`. But the order was renewed twice, both times for a wrong reason.

| Night | Event | Before | After |
|---|---|---|---|
| 26 | The only owner returns with last week's work folder | 1.88 MB | 2.38 MB |
| 27 | An ordinary day | 1.85 MB, "the stale order has cost as much as a new one" | 97 KB |
| 33 | The office with 46% of the records retires | 935 KB, "a third of the postings are dead" | 63 KB |

- A rebuilt shard's bytes counted as the stale order's waste. With one shard, one rebuild is a whole first run, so the cluster paid twice.
  Such a night is now excused. Subtracting just the rebuild's bytes would be more exact, but they are not counted apart, and one unjudged night only delays a renewal.
- A retired office's postings counted as dead, though owners drop them as they read their state. So did those of an office that starts afresh. The count
  now shrinks by that office's share of the records. An exact count would need a new field in every office's statement, for a rule of thumb.
- From reading the code: a renewal that was due could fall on a night with no change, which then cost a first run. It now waits for a change.

Night 26 rebuilds the same state in both runs. Why it cost more in the second was not examined.

Without the two needless renewals, the order ages for 55 nights. Ordinary nights after night 33 then cost at most 7% more than under the fresh order (the two builds differed by 3% before it),
a few KB a night against a renewal's 935 KB. So waiting is right, at least at this size.

## Did costs level off?

Disk is in bytes for each live record, without the mirrors. The three figures are means over the thirds of the nights.

| Run | Night's bytes for each record | Disk | Renewals |
|---|---|---|---|
| `scripts/nights`: 60 nights with events, 39,000 to 72,000 records | 1.46, 1.49, 1.67 | 649, 764, 819 | None but for the two new thresholds |
| `-Dcalm=true -Dnights=100 -Drecords=20000 -Dday.kinds=CORRECTIONS` | 3.11, 3.26, 3.01 | 831, 888, 918 | Nights 43 and 84: dead postings |
| `-Dcalm=true -Dnights=90 -Drecords=20000 -Dday.kinds=DRIFT,ORDINARY` | 2.95, 2.59, 2.18 | 736, 782, 773 | Night 73: the data doubled |

Sixty mixed nights are too few to show it: they end before the first renewal, with disk still rising, and the retirement halves the records that share a night's
fixed cost. The two calm runs were added for that reason. Under corrections alone, disk is a sawtooth: `work` climbs from 520 to 737 and falls back at each
renewal, and the stores stay between 220 and 259. What rises in that row is mostly the run log, from 11 to 47: about 2 KB a night on each voter, in a file
that is only dropped at 2 MB. No run here got that far. The results rose from 9 to 14.

The rule on wasted bytes never fired by itself, not even after 36 drift days. Its allowance of 10 KB for each office and shard is most of a night at this size, so
these runs say little about it. Only a unit test reaches it.

## Shedding dead postings

The mixed run did not level off. Between nights 6 and 60, for each live record, `work` rose from 506 to 627 bytes and the stores from 172 to 205. Results stayed at 4 and the run log
under 11. Both rises were dead versions: two thirds of those in `work` in the offices' indexes, and the rest in the shard.

| Option | Traffic for a dead version | Verdict |
|---|---|---|
| Renew at a third dead, as before | 50 bytes, estimated | Disk rises by half for months |
| Renew at a sixteenth | 400, estimated | A first run every other week: several times the nights' own bytes |
| **The office drops them, and names their ranks in its census** | About 10, estimated from the gaps | Chosen. The ledger's tallies already check that both sides agree |

Stores now compact at a sixteenth too, not a fifth, which costs only local writes. Dead guests and wide sketches still wait for a renewal, which comes once the data has turned over.

After the retirement on night 33, disk by halves was 802 and 827 bytes before, and is 533 and 534. The lower level is mostly that of the layered index, whose shared files count once.
A night on which an office rewrites its index shows as a spike of up to a fifth, until the next run drops the old files.

The test's limit of 1.3 between thirds had let the rise pass. Tightening it to 1.03 was the wrong repair: it failed the level run by 0.06%, because the thirds straddle the retirement, and
the remaining, smaller offices take more disk for a record. The trend is now judged on nights with the same offices.

## What a stale order really costs

The rule on wasted bytes was tried on real nodes, with a notice of unseen words added to every record after day 0. The data is 100,000 `regional` records in five offices, by the nodes' own count.

| Notice | Night 1 | Night 20 | Night 20 under a fresh order | That renewal |
|---|---|---|---|---|
| None | 72 KB | | | |
| 15 words | 73 KB | 95 KB | 87 KB | 2.4 MB |
| 58 words | 110 KB | 187 KB | 210 KB | 3.4 MB |

So the guess behind the rule was wrong. Long lists make the census cheaper by about as much as they make sketches dearer, and the long notice costs bytes because it makes
records alike, under any order. With its allowance cut so that it did fire, on a small cluster, the next night cost 52 KB against 46. The rule is gone.

What drift does cost is comparisons. Owners now count the pairs of postings that share a key, which under a fitting order grows with the square of the records. A pair takes about 0.2 ns of one core,
and a record of a first run 40 to 60 microseconds, hence the 200,000 pairs for each record. The first guess, 20,000, would have renewed at 500,000 records while nights still took 0.7 s.

`./test -Dtest=StaleOrderTest -Dnearjoin.large=true` adds 36,000 records with the short notice each night to 600,000, on three whole nodes in one JVM. The cores were shared, so times are rough.

| Run | Seconds | Bytes | Pairs of postings, in billions |
|---|---|---|---|
| First | 15.9 | 6.2 MB | 2.5 |
| Nights 1 to 7 | 1.7 to 4.2 | 728 to 898 KB | 5 to 126 |
| Nights 8 and 9 | 4.2 and 4.8 | 895 and 925 KB | 163 and 205 |
| Night 10: the renewal | 14.8 | 11.7 MB | 6.8 |
| Nights 11 and 12 | 2.2 and 2.3 | 829 and 852 KB | 7.3 and 7.9 |

That pays back its time in about five nights, and its bytes only in about a hundred. A storm that begins after the order was made also lengthens lists, and can cause one renewal that saves nothing.

## A whole day

| Run | Mean night | With renewals and events spread over the nights | With the heartbeats |
|---|---|---|---|
| 60 nights with events | 84 KB on an ordinary day, 18 KB without change | 156 KB | 1.26 MB |
| Corrections | 56 KB | 67 KB | 1.17 MB |
| Drift and growth | 68 KB | 78 KB | 1.18 MB |

Nights followed each other within seconds, on open connections. At any size, renewals add a first run every 41 to 73 days. If a first run moves 4% of the data, that is
0.05 to 0.1% a day: as much as the nights themselves at ten million records. Renewing later would save bytes and cost disk; that was not tried.

## Idle traffic

An idle cluster with the default timeouts sent 27,888 bytes in 180 s: 13.4 MB a day, all of it heartbeats between three voters. That is 150 nights of
this cluster, and about as much as a dozen nights of a million records. It does not grow with the offices, so the full registry would not notice it.

| Option | A day | Price |
|---|---|---|
| Leave it | 13.4 MB, measured | |
| Strip names and the group's id from heartbeats | About 9 MB, estimated | Little gain: three packet headers and two TLS records a beat remain |
| An election timeout of two minutes | 1.1 MB, by arithmetic | Every failover takes minutes, in runs too |
| A lull (chosen) | 1.1 MB, measured: 3,056 bytes in 240 s | A leader that dies while idle, and that nobody needs, is replaced up to a minute later |

Ratis has no idle mode, so the lull lives in our link. The leader sends one heartbeat in twelve and repeats the answer to itself, and the follower repeats
the heartbeat to itself. To Raft that is a network that duplicates messages. It is safe because nothing here rests on a lease: a read commits an entry, and entries always go on the wire.

The first design rested whenever the log was quiet. But a run's long phases log nothing, and a leader's death there would have cost an extra minute. So there is no lull while a run is unfinished.

On three real processes with a 1.5 s timeout, a read after the leader's `kill -9` took 4.8 and 6.8 s in a lull, and 2.8 s outside one. A healthy read took 1 s.

The fault simulation is seldom idle for long enough. It was run once with the lull shortened to a third and allowed during runs: 30 seeds, the fixed stories and
the voters' fault tests passed, with 37 lulls among them.

## A small cluster fails the stricter disk check

A hundred calm nights of corrections on 20,000 records went from 583 to 608 bytes a record between halves, past the check's 2%. Stores were level and work folders
a sawtooth. The run log rose from 11 to 47 bytes a record, as its first 2 MB file filled.

We took that for the whole cause, and it was half. With [smaller files and earlier snapshots](raft-over-our-transport.md#snapshots-and-the-disk), the halves are 570.9 and 583.2: a rise of 2.15%, so the check still fails.

| Bytes a record | Nights 33 to 66 | Nights 67 to 100 |
|---|---|---|
| Run log | 6.6 | 7.5 |
| Results | 11.8 | 13.2 |
| Stores | 223.4 | 225.6 |
| Work folders | 329.1 | 336.8 |

What still grows in the run log is the reports, of which 1,000 are kept. The work folders jump by about 85 on single nights: five in the first half, and eight and a renewal in the second.
That is the size of the largest office's index, so we take them for the nights on which it sheds, and shares nothing with its base. Dropping the base once a run is published should end that; we have not tried it. The check is as it was. [Bug 159](bugs/159.md) has later figures, under both protocols.

## Commits

The needless renewals are in `9aaba4b`. Renewal at a third dead, and the rule on wasted bytes, last stand in `958b82a`; `d65685d` replaced both.
Heartbeats without a lull are `2cedf24`. Renewal at a sixteenth, shorter heartbeats, a longer timeout and the lull that rested during runs were never committed.
