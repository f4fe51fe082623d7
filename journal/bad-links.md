# Bad links

Three faults of one office's link were blamed on the wrong node, or on none. All figures are from three offices and three hubs on one busy machine, with the deployed timeouts, and from one try each.

## A slow link (3112)

At 16 kbit/s a night took 50 s, not 3, and `slowest_offices` gave that office 0.2 s, since it timed only the leader's statements. Phases never went back, so a late office's signatures were booked to the join.

| Option | Verdict |
|---|---|
| The owner times its calls to each office | A slow disk, a paused process and a queue at the hub would all pass for a slow link |
| Probe each link's rate | It costs bytes every night, most where they are scarcest |
| **Time the gaps between the chunks of large messages** (`Arrivals`) | Chosen. No handler runs between two chunks |

Each moment is booked once, to the peer whose chunk ends it. So 500 offices that share a hub's 10 Mbit/s each show 10 Mbit/s, and an office is charged only for time in which nothing else came. A gap counts for at most four times the one before, so a pause is no rate.

An owner's answer to a poll names up to three offices that took 5 s or more. That is one byte on a calm night, from cluster version 5 on. Below 500 kbit/s for 10 s, the report and `status` name both ends of the link.

The night then took 49 s. The report gave the office 38 s at 18 kbit/s, and booked 41 s to `signatures` and 2 to `join`.

Not seen: a link that is slow only towards the office, messages under 16 KB, and so many slow offices at once that none is charged 10 s.

## A link that drops large packets (3111)

Handshakes and probes pass, so the office looks well, but each large answer stalls its connection for good.

| Option | Verdict |
|---|---|
| Cure it with `TCP_MAXSEG` before connecting | Not tried. The JDK offers neither the option nor the descriptor, so it would take opening the JDK's internals. Probing for the MTU is a setting of the whole machine |
| Write small pieces, or shrink the receive buffer | Not tried. TCP joins queued pieces again, and a window of one small packet carries about 1 KB a round trip |
| `status` sends each node a large packet | 15 MB for each look at 5,000 offices, and it stalls a connection that small calls need |
| **Count stalls** (`Stalls`) | Chosen. It sends nothing |

A stall is a connection that stays silent while a new one shakes hands within 3 s. Three in a row on one route, with no answer on it between, name the link. A firewall that forgets a connection gives one, and a partition or a paused peer delays the new handshake too. Heavy loss may give three, so the message says "as when". The first answer ends it, and so do 15 minutes without a stall.

The run still waits until an operator acts.

## An office's link moved a cell

The guess was bad luck among single probes. The link that drops large packets showed a second cause, which needs no luck. The owner's probe shared the stalled connection and failed when that was replaced, while the other hubs' probes passed on idle ones. On 0.6.0 the cell moved within 50 s.

- A probe whose connection was replaced has now reached the office. The cell then stayed for all 150 s.
- The same hub must do better than the owner in three rounds in a row, and in twice as many after each broken row, up to 24 (`CutEvidence`). A fixed number would be met by chance in a long night. With 10% to 90% of all probes lost, under 3% of 1,000 modelled nights of 500 rounds are misled.

The cost is that a hub which really has no route to an office keeps its cell for two more rounds, of up to 12 s or so each. A hub whose own link drops large packets keeps its cell, and `status` names the link.
