# The transport: receivers pull, and patience is probed

## The problem

One connection between two nodes carries Raft's heartbeats and megabytes of postings. An owner calls 1,000 offices at once over
10 Mbit/s, so its queue is many seconds deep. A timeout must not mistake that queue for a dead peer, and every packet counts
against the byte budget.

## Options

- **A token bucket on the socket's reads and writes.** The obvious way, rejected on paper. A reader that pauses lets megabytes pile
  up in kernel buffers, and a heartbeat then waits seconds behind them. Small buffers would cure that, and cap a 600 ms link's speed.
- **Heartbeats on every connection.** At 24 owners and about 260 bytes a beat, two beats use up a quiet night's 10 KB.
- **Receivers pull (chosen).** A message over one TLS record is announced and then granted, as memory and rate allow. Readers
  never pause, so a probe is always answered at once, and is sent only after half the patience has passed in silence.
  It costs a round trip and about two packets for each large message.

## Measurements

`scripts/bench-link`: a hub calls 1,000 offices in one JVM, MTU 1500, 10 Mbit/s, patience 10 s. The kernel's shaper is `tbf` with
a 200 ms queue. Other work shared the machine, and each figure is one run. Each "all" case moves 20 KB an office.
The table gives failed calls of 1,000; under nearjoin's own shaper alone, none failed in any run.

| Step | tbf: send to all | tbf: fetch from all | tbf and a rate cap: fetch from all |
|---|---|---|---|
| First version | 435 | 351 | 330 |
| Grace while the node's own link is crowded | 484 | 0 | 6, in 46 s |
| Announcements carry no payload | 421 | 17 | 0, in 41 s |
| An answered request counts toward crowding; a grant is paid in one turn | 3 | 10 | 0, in 17 s |
| Twice the grace (dropped: no clear gain) | 19 | 25 | 0, in 17 s |

Wrong guesses:

- That probes alone would tell queueing from death. They do under our own shaper. A real queue drops packets, and TCP's back-off
  silences a live connection, probes and all.
- That the first 16 KB of a large message could go unasked, to hide the round trip. A thousand of those are 16 MB that no cap controls.
- That pacing grants chunk by chunk was fair and therefore right. With round robin all 1,000 grants fell due in the last few
  seconds, and the senders burst together.
- That a hub which only sends can see its crowding in its writes. The kernel takes them all at once; only the answers show the link's pace.

Left open: 1,000 simultaneous answers of one frame each need no grant, and 0 to 13 of them failed under `tbf`. Granting those too
would add two packets to most calls of a run, to save a few repeated calls.

## Packets

A 10-byte call on a quiet connection took four packets, because Linux acks at once after a pause. Clearing `TCP_QUICKACK` after
each frame lets a prompt answer carry the ack: 3.0 packets and 263 bytes, against 3.7 to 4.0 and about 310.

A full handshake is kept short by one cipher suite, group and signature scheme,
certificates without extensions, a root named `nj`, and one write for each flight. Browsers take no Ed25519, so HTTPS has a root of its own.

## Cold connections

A night starts with no connection open, and an office's whole budget is about 25 KB. Each figure is a connection with one call of
10 bytes each way, by loopback's counters, as the mean of 20 or more peers.

| Step | Packets | Bytes |
|---|---|---|
| Before | 12.9 | 2,077 |
| Acks ride on the next flight, and each side's last flight on its first frame. Includes 88 bytes for a ticket | 9.1 | 1,959 |
| A resumed session | 8.0 | 1,160 |

- The JDK's default ticket holds the whole session, certificates included. A ticket that only names a session in the server's memory
  is what saves bytes. A restart of either node costs one full handshake.
- The JDK keeps sessions by soft reference, which a day's collections would clear. Holding the last session of each peer keeps its
  tickets too; that was checked with `-XX:SoftRefLRUPolicyMSPerMB=0` and a full collection.
- Not done: a warm call stays at 3 packets and 263 bytes. 198 of them are TCP, IP and Ethernet headers, and the JDK pads each
  TLS 1.3 record by 16 bytes, with no setting. Bulk costs 6% over its payload, nearly all of it headers and acks.

## After a partition

One call is repeated until it is answered, with a patience of 120 s, while `nft` drops every packet. The figures are the seconds from
the heal to the answer, for partitions of 15, 30 and 60 s; each is one run.

| Cut off while | Before | With a second connection and short dials |
|---|---|---|
| The request is on its way | 12.2, 25.1, 48.5 | 0.6, 0.5, 0.8 |
| The answer is on its way | 12.8, 24.6, 47.9 | 0.6, 1.5, 2.2 |
| Dialling | 4.9, 6.3, 9.8 | 1.8, 0.8, 2.8 |

A minute's partition now costs 2.3 to 4.7 KB of dropped packets, against 0.6 to 2.2. Java exposes neither `TCP_USER_TIMEOUT` nor the
count of unacknowledged bytes, so only a probe can raise doubt. A paused process accepts TCP connections, so the proof is a whole
handshake. Its last flight is held back, and the peer drops the old connection only if that was still silent.

## Many senders and no rate cap

A hub fetches from many offices through the kernel's `tbf`, which has a 200 ms queue. Each row is one run on a busy machine.

| Senders | Link | Limit on senders | Seconds | Packets dropped | Slowest small call |
|---|---|---|---|---|---|
| 1,000 of 100 KB | 100 Mbit/s | None | 9.8 | about 35,000 | 7.4 s |
| 1,000 of 100 KB | 100 Mbit/s | Adaptive | 8.7 | 0 | 11 ms |
| 50 of 4 MB | 100 Mbit/s | Adaptive, first rule | 16.9 | 0 | 34 ms |
| 200 of 100 KB | 10 Mbit/s | Adaptive | 17.0 | 0 | 131 ms |
| 1,000 of 20 KB | 10 Mbit/s | Adaptive | 17.1 | 0 | 32 ms |

The first row's drops are of the inbound queue over all the benchmark's cases. The adaptive rows carry 95% of the link as payload.

A fixed limit starves a fast link with slow or far senders. A window of bytes from the measured rate needs a round-trip time, which
satellites and busy processes spoil. Hill climbing on the number of senders needs neither. Its first rule sank by an eighth and rose
by a quarter only on a sag; on paper that drifts down wherever many senders are needed, so a rise now goes on while it pays.
This kernel has no `netem`, so far senders were tried only against a model (`SenderLimitTest`): 96% or more of the link, with 1 to 500 needed.

## Many small answers

An answer of up to 16 KB comes unasked, so that limit does not reach it. At 480 million records, nights moved 25% and 42% more than the nodes had counted, and such answers were the suspect.
Here 600 offices each answer with 16 KB, through the same queue at 10 Mbit/s. The hub's cap is that rate. Each row is one run.

| Calls out at once | Packets dropped, of about 7,200 | Seconds |
|---|---|---|
| All | 4,332 | 10.8 |
| As many as the queue has room for their likely answers (`CallWindow`) | 0, and 14 without the cap | 8.5 |

The benchmark had this case all along, but loopback's counters leave out what the queue drops, so it showed only 9% over the payload. It now prints the drops.
The large nights were not run again. Headers alone put the stand-in's nights 26% above the own count, so drops can explain only the rest of those figures.

Granting every answer over one packet would also do, for 263 bytes a call on every link. A fixed number of calls is too few for small answers or too many for large ones.
One window for all routes would queue a vote for 8 s behind the round. The benchmark's probe showed that while it shared the round's route; on a route of its own it takes 150 ms.

## Delay

`--link` delays messages, not packets: a sleep before each flight that would cross the link. A delay line under TLS would need a
queue and a thread for each connection, and still not show TCP's slow start. The delay is added by each sender, as with netem, so
`40ms` means an 80 ms round trip. Of the two readings, that is the one which does not flatter.

## Commits

The table's rows are `d8dbcdd`, `5799cbd`, `cd2112e`, `29dc400` and `161ef60`, in that order. The token bucket and the heartbeats were never committed.
