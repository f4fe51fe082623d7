# Keeping copies current

**The problem.** In 0.4.0 a node decided on copies of the roster and the credentials that one-off messages updated. Nothing reconciled them, so a missed revocation held for an hour, and a missed retirement for ever.

## Noticing a missed change

The last was chosen. The third was [added later](bugs/244.md), so that somebody always keeps trying.

| Option | Verdict |
|---|---|
| A tag in every frame of the transport | Needs a new frame format on both ends, which a rolling upgrade lacks |
| Each voter remembers what each office has confirmed | No bytes at rest, but every restart of a voter costs a call to every office |
| The offices not told, in the run log | Misses an office whose disk or voters went back, and needs a new entry |
| Every office asks each hour | By arithmetic about 55 MB a day for 600 offices, since the voters' heartbeats would never rest |
| **A tag in the contacts that there are, and a check-in after six hours without any** | Chosen |

The tag is 32 bits of the digest of the office's share, not a version, since a restored log uses versions again. A difference only starts a fetch that a quorum confirms, so a deposed leader can do no harm.

| Contact | Bytes of payload, measured on typical messages |
|---|---|
| A cutoff | 15 more: 158 for 143 |
| A reported position | 6 more in the answer |
| A check-in | 75 and 142 |
| A fetch that finds no change | 83 and 11 |

By arithmetic, with 0.9 KB for a cold connection and about 2 KB for the confirming entry, 600 idle offices that have a run each night check in three times a day for about 6 MB. That is 0.03% of 600 offices with 50,000 records each.
Strangers' wrong secrets now cost a node up to two fetches a second, where it was one in ten seconds. That is the price of never calling a new credential unknown.

A change to the cluster costs one more entry in the run log, to confirm its caller. The change's own entry names the credential too, so that a revocation between the two stops it.

## Revoking what the authority has forgotten

| Option | Verdict |
|---|---|
| Log every certificate | Founders enrol before there is a log, and `authority issue` works without one |
| Refuse all that were issued before a time | One wrong clock then shuts an office out, or lets a stolen key in |
| **A generation in the serial number** | Chosen. Revoking an office ends its generation. A restored folder issues an old one, which is refused, so the error is on the safe side |

The entries are texts in the roster's list of serials, which 0.4.0 stores and passes on unchanged. So no entry is new, and voters of two releases agree.
