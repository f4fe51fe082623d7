# Counting bytes from outside

## Problem

The nodes' own count can be wrong, and lacks TCP/IP headers. The kernel must count, and must leave out the clients, whose load and result
traffic is many times a run's.

## Options

| Option | Verdict |
|---|---|
| The loopback interface's counters | Mixes in the clients |
| A namespace and a veth pair for each node | Gives the kernel's figure for each link, but the launcher would have to know about namespaces |
| **One namespace, with nftables counters on the nodes' port range** | Works on any build, unchanged, and without root |

The price is that the busiest link comes from the nodes' own count: the dialling end of a connection has no port that names its node.

A status call makes the leader ask every node, which opens connections. Made before a run, it would move their handshakes out of the count. So the
benchmark finds processes by their pid files, and calls for status only after a run, or to choose whom to kill.

## Agreement

Less 52 bytes a packet, the outside count was 0.1% above the own count on a first run of 200,000 `storm` records, and 0.7% on its night. With 1% of
packets lost it was 1.3% above. On an overloaded machine TCP resends packets even on loopback, so the report gives their number.

## A fair rival

The first plan was to time the alternative with the codec that gives the fewest bytes. That flatters nearjoin. On 50,000 `regional` records:

| Codec | Size | CPU |
|---|---|---|
| `xz -9` | 11.4% | 25.5 s |
| `zstd -19 --long` | 11.9% | 28.5 s |
| `zstd -9` | 13.3% | 1.0 s |
| `zstd -3` | 15.2% | 0.2 s |

On 32 cores and 100 Mbit/s, `zstd -9` compresses and ships in a third of the time of `xz -9`. So bytes are compared with the smallest codec, and time with the fastest.
For the same reason, the time that the oracle spends generating its input is subtracted.

## Commits

Only the chosen count was committed (`1b4b87d`).

## Benchmark: method

`bench` starts a local cluster, loads generated records or real files into it, and runs each day. It checks every run against the [oracle](../docs/internals/testing.md#the-oracle), and exits 10 if one is wrong.
`bench --help` has its options for links, faults and other builds.

In each section of the journal that is headed *Benchmark*, unless it says otherwise, all nodes ran on one virtual machine with 32 AMD EPYC cores and 128 GB, each figure is one run, and the run equalled the oracle.
Bytes are a share of the records' values. Nothing was tuned on seeds of 9100 and up.
A *must* is the least that the project accepts, and a *goal* what it aims at. Misses are in **bold**. *(busy)* marks a machine that was shared, so take its times as upper bounds.

## Benchmark: what is counted

The **outside count** is the IP bytes of all packets between nodes, from the previous run until the client hears of this one's publication. Handshakes, acknowledgements and resent packets count, and clients' traffic does not.
All connections are reset before each run, so it starts cold. But nights follow each other within seconds, so their days hold few heartbeats.

The count needs `unshare`, `ip` and `nft`, and either root or unprivileged user namespaces. The cluster then runs in a network namespace with an MTU of 1500. Otherwise the report has only the nodes' own count.

Time runs from the request to the publication. Memory is the peak sum of the nodes' proportional set sizes. Disk is the cluster's whole folder, with mirrors and logs.

## Benchmark: the alternative

The alternative is to compress each office's values, ship them to one site and join them there. Where a choice favours it, it gets that choice.

Its bytes are each office's best of `xz -9` and `zstd -19 --long`, on values alone, with no ids, field names or packet headers. An *estimated* figure compresses a sample.
For a night, it ships that day's written values and deleted ids under zstd, with a dictionary trained on day 0 if that is smaller.

Its time is the sum of compressing on all cores with the quickest codec overall, a calculated transfer over 100 Mbit/s, and the oracle's join. A centre could overlap those three.
