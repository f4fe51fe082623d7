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
