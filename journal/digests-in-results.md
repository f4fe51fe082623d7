# Digests in results

**Problem.** A result knew a record only by its sequence number. "New" was inherited from run to run as a *birth*, and then repaired twice: by asking offices whether a renamed record had kept its tokens, and by rewriting clusters that a rerun had seen changed.
That marked too much in interim results, when an office was away, and in some reruns ([406](bugs/406.md), [407](bugs/407.md)).

**Decision.** An office sends 32 bits of a digest of the record's tokens with its id. The leader compares the new result with the night before, and stores the outcome as two bitmaps for each segment. A result with these has a manifest of version 4, and is written from cluster version 3 on.

## What it costs

Bytes are the outside count, on a busy machine, and every run equalled the oracle. Releases took turns. The generated profiles have 500,000 records in 10 offices (seed 9302), and were run once each.
Taiwan's night changes 1.25% of the rows: 80% are filed again in another office, 15% get another row's address, and 5% are deleted. So nearly every change makes pairs.

| | 0.5.0 | With digests | Of that, ids and result copies grew by |
|---|---|---|---|
| Taiwan by row, first run | 10.13%, 10.17%, 10.41% | 12.33%, 12.01%, 11.95% | 4.5 MB, or 1.7 points |
| Its night | 1.41, 1.43, 1.43 MB | 1.84, 1.82, 1.81 MB | 0.38 to 0.40 MB |
| `national`, first run | 1.398% | 1.453% | 116 KB, or 0.037 points |
| Its night | 123 KB | 141 KB | 1.9 KB |
| `storm`, first run | 1.474% | 1.490% | 87 KB, or 0.028 points |
| Its night | 155 KB | 154 KB | 1.9 KB |

Taiwan stays under `xz`, at 12.87%, but by half a point in the worst run. Verification varies by up to 1.2 MB from run to run in both releases, which explains the worst run of each. The builds also had other changes, so only the last column is the digests' own.
Taiwan's cluster takes 5 to 7 MB more disk, of 456.

**Not tried.** A night names an unchanged partner again, with id and digest, though the base has both. That is the next saving. Digests of 24 bits would save 0.4 points on Taiwan, and leave one edit in 16 million unmarked.

## The choices within it

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where digests lie | In a file beside each segment | In the segment, as first planned. A digest confirms a guess at a record's words, and a segment keeps its dead records. An erasure would have rewritten up to two million records in every kept result, and changed the segment's name, by which comparisons and the verdicts' indexes skip it |
| Members of blocks | No digest is sent or stored. The block has their tokens, so it is computed for those whose sequence number changed | Sending them would add 12 bytes to each member of a storm |
| Exact copies | On the way to the voters, one bit says "as its partner's" | |
| Who compares | The leader. The bitmaps ride in the update's last part | Each voter: no bytes, but a publication would rest on two results. Each reader: clusters are numbered with the new ones first, so a voter that had lost the night before would number them otherwise |
| Digests that the night before lacks, or made under another tokeniser or other fields | The office is asked for the old version's digest under the new settings, for records whose sequence number changed. No answer means new | Comparing only sequence numbers. It would mark every record that was ever saved again unchanged, in the night after an upgrade or a change of fields |
| Length | 32 bits | 64 would double the cost. A collision leaves one edit unmarked, and changes no pair |

## What stays of births

Voters of 0.5.0 rebuild each result from its update, and check the digest. So until the cluster version is 3, every release must compute the same births, and an erasure must keep an old result's layout. `Births` is what is left, and `FormerLayoutTest` holds its output to digests that 0.5.0 computed.

The two repairs are gone. A leader of the new release therefore marks a rewritten record as new while the cluster is still being upgraded, which is too much and never too little.
On real processes that was seen once: an undone edit was marked in the two runs between the new leader's election and the last node's upgrade.
A follower that is told of a repair by a leader of 0.5.0 builds the rest, and copies the few repaired files.

## What was missed at first

- An erasure changed only results in which the record was alive. A later result has it as a dead part of an older segment, digest included. So the eraser now blanks it there too (`ErasedDigestsTest`).
- Without births, a night after an accepted loss can write a segment with the very bytes of an older one, for other tokens. So a segment names its generation, and after a loss the comparison skips nothing.
