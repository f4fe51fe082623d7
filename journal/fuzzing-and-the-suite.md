# Fuzzing, and the time that the tests take

## What the fuzz tests missed

The first fuzzer overwrote bytes, from one fixed seed. That seldom makes a message that is well formed but extreme, and nearly every mangled JSON text
stops at the parser. It also tested each decoder alone, and not what an office or owner then does with the values.

| Added | Found |
|---|---|
| A byte gives way to a number near a power of two | Nothing |
| A JSON value is removed, or changes type | `cluster.json` with a null address was accepted |
| Messages of a real run, mangled and given to a live office or owner | A census count near 2^31 failed the shard with an `ArithmeticException`. It is now refused as malformed |

Both are from the new tests; the second took a hundred times the usual trials and a fresh seed. The older tests passed at that size.

With that refused, the same long run met a false count just under the limit, which an owner now [checks with the office](bugs/152.md).

A mangled message that still decodes can change a sketch, and so lose a pair. The tests do not ask otherwise: TLS guards the bytes, and members are trusted.
An owner that is misled asks for postings that don't exist, is refused, and gives its task up.

## Where the suite's time goes

`./test` on two cores of a busy machine took 979 s at `63bc880`. `SimulationTest` was 280 s of that, and bound by the CPU, with a flat profile.
The build was 72 s. Tests of voters took 150 s, and mostly waited for elections. In a short simulation the optimising compiler used a third of all CPU time.

| Option | Measured | Kept |
|---|---|---|
| Only the quick compiler for the tests | The whole suite 1,048 s: the simulation lost more than the short tests gained | No |
| Less inlining | 30 seeds: the optimising compiler's CPU time fell from 44 s to 19, and the scenarios' rose from 37 to 39 | Yes |
| Compiling every branch at once, as nodes do | No further gain | No |
| The parallel collector | 15% less CPU time up to the simulation, and 2% less time. It clashes with a collector named in the environment | No |
| Only the quick compiler for Maven, together with that collector | The build 56 s and 61, against 63 | The compiler only |
| Three tests of one class at a time, for the classes that wait | 151 s fell to 68 | Yes |
| The same for `StoriesTest` and `CheckerBitesTest`, or two classes at once | Not tried: they have deadlines of 2 and 5 s that a busy neighbour could spoil | No |

At `b4a0284`, run at the same time on other cores, the suite took 1,102 s without these and 959 s with them. That is one run of each.
The scripted Raft tests and the store's crash seeds were made to overlap afterwards. No seed, limit or workload changed.

## Repeats that stay

A scan of the bytecode for unused methods and fields, and one for repeated runs of tokens, found little. These look alike and were left apart:

| Pair | Why |
|---|---|
| `results.DisjointSets`, `filters.Components` | One is an array over millions of dense numbers, the other a map over sparse names. Sharing would cost the first its speed or the second a numbering |
| `protocol.Cores`, `oracle.Cores` | One moves a node's work off virtual threads. The other deals out unequal tasks, and the oracle shares no code with the join |
| `protocol.Together`, `runlog.Fanout` | The first fails with any step. The second reports each node's failure, and can leave the silent behind |
