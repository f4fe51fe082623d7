# The HTTP server

**The problem.** The API ran on the JDK's server. Its limits were eight system properties, read once for each process. It showed nobody a connection that had sent
nothing, so a TCP relay of our own stood in front of it ([outsiders](outsiders.md)), and each byte was copied twice. It cut streams into 4 KiB chunks.

| Option | Verdict |
|---|---|
| Keep it | Leanest by 3 MB a node |
| Helidon SE | Not built. It was 6 MB above the JDK's server in the first trials of the stack |
| **Jetty 12.1, its core without servlets** | Four jars. It hands over each socket before its first byte, so the limits by source apply to connections directly, and the relay is gone |

Jetty runs wholly on virtual threads here, with one selector and one acceptor. Its cache of parsed headers is off, and its buffer pool is capped at 256 KiB.

## Measured

64 nodes on loopback with 64 MB heaps and a shared class cache; 300,000 `storm` records in 12 of them; three trials of each, alternately. The machine was busy
(load 10 to 19 on 24 cores), so CPU time is the steadier figure. Memory is `Pss_Anon`.

| | 0.3.0 | Jetty |
|---|---|---|
| An idle node | 46.8 to 46.9 MB, 22 threads | 49.8 MB, 21 threads |
| An office after a load and a run | 61.9 to 62.6 MB, 25 threads | 65.0 to 65.2 MB, 24 threads |
| A node's CPU until all are ready | 1.80 to 2.02 s | 1.82 to 1.88 s |
| `cluster up` | 12.3 to 15.6 s | 12.1 to 12.7 s |
| `load`: time; all nodes' CPU | 5.2 to 9.7 s; 41 to 51 s | 5.4 to 5.6 s; 40 to 45 s |
| 9.8 GB of pairs to `curl`: time; all nodes' CPU | 28 to 30 s; 33 to 36 s | 13 to 18 s; 16 to 23 s |
| The same through `pairs`, with zstd | 9.5 to 11.0 s | 9.0 to 10.5 s |

Right after the load, before their heaps were trimmed, offices had 62 to 85 MB, and 59 to 80 in 0.3.0. Jetty costs a thousand nodes 3 GB,
and saves them 1,000 threads. The tests of the limits pass as they were, with the `Host` header that HTTP/1.1 demands.

## Floods

The first version passed those tests and still failed: 10,000 silent connections a second ran a 64 MB node out of memory within seconds. The wrong guess was that a selector which
also accepts cannot run ahead. It hands each new connection to another thread, and only there is it counted. `AcceptThrottle` lets 64 be in between.

One HTTPS node with a 64 MB heap, on a machine with a load near 70. A script opened connections for 6 s and kept its last 6,000, while 20 clients each paused 0.6 s after their handshake.

| Flood, a second | At first | With the throttle |
|---|---|---|
| 10,000 silent, from another address | Out of memory | The script was held to 6,000. All got in, within 1.7 s |
| The same from the clients' own address | | Held to 6,800. All, within 2.1 s |
| 5,000 that send one byte | | All, within 0.7 s |

The relay's clients had waited at most 0.8 s under such floods, on a less busy machine. Floods from many addresses were not sent again; the rule that evicts is the same code.

## What the old limits hid

- **One pool of 64 requests.** 64 downloads that nobody read held it for six hours, and the voter's own office could not write. Writes, downloads and other calls now have 64 each.
  A shorter timeout alone was rejected: `pairs | less` stands still for good reasons. A stalled download is cut only when another needs its place, or after ten minutes.
- **HTTP/1.0.** It ends a body of unknown length by closing, so a broken stream looked whole, also through nginx. A TCP reset on failure was rejected, since a relay may turn it into
  a clean close. Refusing HTTP/1.0 would refuse nginx's default. Spooling needs a disk for a billion pairs. So the body is made twice, first to count it, and its last byte
  is held back until it has ended.
