# Five thousand offices

**The question.** What grows faster than the offices do, when 1% of them are away on each night, and a tenth of those for three weeks? [The benchmarks](many-offices.md#benchmark-thousands-of-offices) have the present figures.

## The method

One JVM with a network in memory could not tell the leader's CPU and heap from the offices', and would pass 20,000 open files. So each hub has a JVM, the offices have one for each thousand, and all speak TLS.
Each office holds its own roster, which is most of the 22 GB that 5,000 take. A first try used up the machine's 32,768 threads on its 25th night, so offices now compute on one thread each.

## What was worse than linear

Unless a row says otherwise, the figures are of 1,250 offices, one run each, on a machine with a load of about 100.

| What | Cause | Change | Before | After |
|---|---|---|---|---|
| The age of the latest complete run | [A returning office made its runs wait for all absent ones](bugs/800.md) | The owner finds which pairs really wait | No run in 30 nights | See the benchmarks |
| The same | A run that needs two absences in a row met its deadline | [Below](#how-long-a-night-stays-open) | | |
| The leader's CPU, with 24 runs open | After every answer, and twice a second, it worked out each office's cuts in the square of the open runs | It keeps them until a statement or the runs change | 5.8 s a night; 23% of a core while waiting | 1.9 s; 8% |
| Applying an entry | The state's digest hashed four maps of all offices, and each office brings its own entries | The maps keep their digests | 12% of a voter's samples while the first thousand offices started | Not profiled again |
| Reads | Every 256 of them brought a snapshot, for which all wait | A large snapshot waits until a quarter of its size is logged | The slowest of 300 took 130 ms with 19 runs open | 22 ms, at 5,000 offices |
| A join, a retirement or a revocation | Each office fetched the whole roster, up to six times if a witness told it first | Only the changed members travel, checked by a digest of all | Found by reading | Held by a test, and not measured here |
| An interim result's label | An owner named at most 32 absent offices, so with more the result said that it lacked the cell | It names 1,000 | Found by reading | |
| Two voters away | [The leader's inquiries](a-lost-witness.md) | | 19.0 MB | 1.7 MB |

We had expected the run log's size to be the first wall. It is linear: 23 bytes for each office and open run.

## How long a night stays open

An office that returns after three weeks has pairs with offices that have left since, some for three weeks too. The benchmark's offices are too small for that to happen often, so we drew 1,300 nights of such absences in a model, with three seeds.
In it, a night's records of one office have pairs with 420 others, as the generator's 1.3% of 32,000 changes would.

| The oldest that the latest complete run became, in nights | A deadline of 30 days | Of 90 |
|---|---|---|
| 600 offices | 40 to 48 | 40 to 42 |
| 1,250 | 44 to 77 | 42 |
| 2,500 | 61 to 63 | 42 |
| 5,000 | 84 to 117 | 42 |

The model stops at two absences in a row, and keeps every night open. Ninety open runs would triple the log and each office's request, so 30 stay open, and those in the middle make room.
At 5,000 offices the median is 31 nights even so. Auditors of such a registry will work from interim results.

## What is left

- An office's request names all open runs, for 17 bytes each. With 21 open, that makes a small office's night 1.4 times as dear.
- The leader and an owner still pass over all offices after each batch of answers. That takes at most one core, since batches grow as passes get slower.
- A change of members fails the open scheduled runs, and a new leader must hear every office again. So where some office is always away for weeks, joins must come in batches. Runs that keep their own offices would mend that.

## Benchmark: thousands of offices

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

`simulation.scale.ManyOfficesBenchmark FOLDER OFFICES 33 2`, in the test classes, runs seven hubs and offices of 160 records over TLS, with the deployed timeouts and clocks that skip each day *(busy)*. 5,000 take 22 GB and half an hour.
On 30 nights, 1% of the offices are away, and a tenth of those for three weeks. Each complete run is held to the oracle. Bytes are the nodes' own count, on connections that stay open.

| Offices | 600 | 1,250 | 2,500 | 5,000 |
|---|---|---|---|---|
| The leader's heap in MB, with no run open; with 19 | 51; 60 | 85; 100 | 141; 173 | 270; 340 |
| Its CPU seconds for a night, with 19 open | 1.2 | 2.2 | 3.4 | 8.5 |
| Its share of a core while they wait | 4% | 9% | 16% | 25% |
| The run log in MB, with none open; with 19 | 0.12; 0.47 | 0.26; 0.93 | 0.47; 1.9 | 0.87; 3.7 |
| An office's bytes for a night of two changes, likewise | 706; 956 | 692; 925 | 698; 945 | 710; 959 |
| The greatest age of the latest complete run, in nights | 21 | 21 | 21 | 22 |

Larger offices have pairs with more absent ones, so [by a model](many-offices.md#how-long-a-night-stays-open) their age reaches 42 nights. Two of five voters that are away for a minute add a tenth to a night's bytes between sites.
