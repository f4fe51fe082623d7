# Credentials in the cluster, and the audit trail

**The problem.** A credential lived in a file on each node. At 600 sites a revocation was 600 copies, and nothing expired. The auditor's role also served monitors,
and read any record. An office must keep taking writes while it is cut off, so it cannot ask a voter about each request.

| How an office learns | Verdict |
|---|---|
| In the roster | Each new auditor would send the whole roster to every office |
| Signed tokens that need no look-up | A revocation still has to travel, and the voters would hold a signing key |
| Ask a voter at first use, and again each minute | Scraping 600 nodes would make 864,000 calls a day |
| **A copy on disk, fetched when a voter announces a change, and when it is in use and an hour old** | Chosen. An idle node sends nothing |

The announcement carries no data. The office fetches, one fetch at a time and by digest, so no old message can undo a revocation, and a run log that was restored
from a backup cannot reuse a version number. The command makes the secret and sends its hash, so a repeated request is the same request.

**The trail** is kept where the call was answered. In the run log it would be replicated, but each read of a record would wait for a quorum and cross thin links, and an office
that is cut off could not note its own reads. The price is that only that node has it, on its two disks. When neither takes an entry, the call is refused, so the trail
has no gaps. The calls that mend a cluster are among those that it notes, but any voter can take them. Falling back to the node's log left gaps that `trail` could not report,
and a marker of the gap would itself need room.

**Why not.** Comparing any two records would give auditors back the power to read any record. They get the score, and the text only of records that are in a pair.
