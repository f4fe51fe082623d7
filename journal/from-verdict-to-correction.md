# From a verdict to a corrected record

**The problem.** Auditors could judge one pair at a time, nothing reached the office that had to act, and the page could lose a verdict: a double click on Save
landed on Withdraw, a stale form replaced a colleague's verdict, and a failed save went unseen.

| Question | Chosen | Not chosen |
|---|---|---|
| Stale forms | Each write names the revision that was on show. A draft keeps the revision that it began with | Locks: an auditor who closes the tab would hold one |
| Sign out | The page loads anew | Clearing each module's state: a save still under way would report to the next auditor |
| Paging while verdicts are given | By cluster number, which is fixed within a run | Offsets, which skip what moved up |
| A range of scores | Clusters whose own range meets it; the opened one searches half a million pairs for one that fits, and says if it found none | Clusters that truly have such a pair: one miss in a storm expands a billion |
| Handing over | A verdict of *duplicate* is the finding, and *fixed* is worked out from later runs | A state that people set, which goes stale |
| The run's details in an export | The file's name, and two columns of the worklist | A line above the header, which pandas and sqlite3 took for the header |
| An interim result that changes under the reader | Each state has an id, which verdicts must name, and a voter keeps the last four | Always the newest: cluster 5 would be another cluster by the time that the verdict arrives |

## Measured

A million records in 500,000 clusters of two; 10 offices on links of 10 Mbit/s and 20 ms; one machine with a load of 30 to 90; single trials over HTTP.

| | Seconds |
|---|---|
| A page of clusters, with or without filters | 0.14 to 0.16 |
| The members of 1,812 clusters, in one call; as a command | 0.18; 1.9. It took 173 s on 20 ms links when each cluster needed a call |
| One verdict for 125,000 clusters | 34. The page now sends 20,000 at a time (5.4 s), and shows how far it is |
| A page of one office's findings, with those verdicts: reading every verdict | 2.2 |
| The same from the index of verdicts by cluster: the first after a start; later ones | 1.5; 0.15 to 0.45 |
| Open, confirmed and fixed by office, before and after that change | 3.2; 0.26 |
| A worklist of 25,241 pairs with one field of both records | 5.9. As a command, at the highest load, 10.7 |
| A worklist of all 500,000 pairs, without fields | 4.3 |

Fixed findings still read every verdict that has ever lapsed. The page's files at first each cost a TLS handshake, since a client without a credential could not keep its connection.
They may now, under the same limits as a new one.
