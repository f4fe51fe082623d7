# Outsiders

**The problem.** An independent read found that any certificate of the authority opened the join's routes, so a retired office could go on
reading tokens and ids. It also found that slow clients with no credential could hold every slot of the API for ten minutes.

## Between nodes

| Option | Verdict |
|---|---|
| Revoke on retirement | Misses an office that was never admitted, and the voters do not know an office's serial numbers |
| Refuse outsiders in the handshake | An office could not find the voters before it joins. A voter retired while it was down would never learn of it, and would take writes that no run reads |
| Send the members' list with each run | Grows with the square of the roster, every night |
| Screen each route against the roster that the node already keeps | Chosen. A night without a change of members sends no roster, which a test counts |

An outsider gets a roster of the voters alone, under the true version. A member must never take that part for the whole, so an outsider
passes on no roster. A retirement now sends the roster to every member at once. The next cutoff would have sent it anyway, but several
retirements in one day now cost one roster each.

## At the API

The JDK's server has one time limit for all requests, and uploads need ten minutes. It reads a request on the executor's thread, from a
channel that an interrupt closes. So the executor ends any exchange that has shown no credential after ten seconds, or when it must make room
among 128.

## Connections that send nothing

The JDK's HTTP server hands a connection to our executor only at its first byte, and when it is full it closes the newest. So 1,024 places, each held for
30 to 40 seconds, were filled by 30 silent connections a second.

| Option | Fault |
|---|---|
| Evict the oldest | The server has no call for it, short of reflection on its private sets |
| A limit for new connections alone | The server derives it from the limit on a whole request, which uploads need to be long, and counts whole seconds |
| 8,192 places, held for 5 seconds (63bc880) | A flood of about 1,400 a second still wins. It remains for plain HTTP, which is on loopback alone |
| Another server | Not tried. Those measured at the start cost 5 to 7 MB more in each of 1,000 JVMs |
| **Our own listener, relaying the encrypted bytes to the server on loopback** | Copies every byte twice. At first rejected because the second port has the same weakness, but only the node's own machine reaches that one |

The relay also knows each connection's source, and spares the server its look-up of every client's name. Nodes' handshakes had the same flaw: a connection took one of
256 places before it had said anything. Both ports now share `wire.Door`, and all strangers wait in a `wire.WaitingRoom`, where the source with the most places loses its oldest.

One node on loopback, on a busy machine. A script opened connections for 9 s, and kept its last 12,000. Meanwhile 20 clients or peers connected, each pausing 0.6 s in mid-handshake.

| Flood, a second | 63bc880 | Now |
|---|---|---|
| 10,000 silent, at the API | 1 of 20 got in | All, within 0.7 s; also from the clients' own address, or from 10,000 addresses |
| 1,000 that send one byte, at the API | None | All, within 0.8 s; also under 5,000 |
| 400 such, from 10,000 addresses | Not tried | None. Under 150, all |
| 10,000 silent, at the nodes' port | All, but only as the flood ended; 28,000 log lines | All, within 0.7 s; no log line |
| About 8,000 that send one byte, at that port | All, but only as the flood ended | All, within 0.7 s |
| 5,000 such, from 10,000 addresses | Not tried | None |
| No flood: 1,000 peers at once, through `tbf` at 2 Mbit/s, with `link` at 600 ms | All, within 16.2 s | All, within 15.9 s; 16.5 s on a 64 MB heap |

The relay doubled the node's processor time for a download over HTTPS, from 17 to 34 ms a megabyte. That adds under 2% of a core on a link of 8 Mbit/s.
A node with a 64 MB heap survived the floods, with at most 47 MB in use after a full collection.

**What went wrong on the way.**

- The limits named only silent connections, but one byte was the cheaper attack: 128 newer strangers evicted a distant client in mid-handshake.
- Evicting a slow handshake to make room was dropped on paper: 500 honest peers behind one address look just like a flood. Hence two lanes, and no eviction from them.
- An evicted virtual thread still has to run before it frees anything. At 10,000 a second, over 6,000 queued on the room's monitor. Accepting now waits for them.
- With strict "largest source first", 128 single strangers made any source with two connections the largest, and a client in twenty was cut off. Up to eight now count as equal.

## The peer checks, read against the JDK's source

No mismatch was found. An empty client chain is fatal, since client authentication is required and not merely wanted. With no tickets nothing is resumed,
and name, serial number and expiry are read from the session's certificate after every handshake, so a resumed one would be checked too. The HTTP client
checks host names itself. A node's certificate has no extensions at all, and the JDK takes that as "not an authority" even for an office with the root's own
name. `PeerChecksTest` now pins the refusals between nodes that no test had shown.
