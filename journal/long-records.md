# Long records

## The problem

We took 128 buckets to be plenty, having tuned on records of 70 tokens. At 0.8 a record of 260 may differ from a match in 58, and two strangers
differ in only about 64 of 128 parities. Strangers survived the whole ladder, looked like a crowd, and went into one block. The result was exact, but
every such record's tokens were shipped to the voters: `qgram:3` on 20,000 land records moved 173% of the data. For a product that promises not to move
the data, that is a leak and not only a cost.

## Options

| Option | Bytes | Outcome |
|---|---|---|
| More rungs on the ladder: 256, 512 and so on | Postings and bits both grow with the record, so bytes grow with its square. On paper, 100% at 260 tokens and 470% at 5,000 | Not built |
| Wide sketches at the leader, once for a record | The fewest | Not built: a group has lost its edges, so one node would compare all its members with each other |
| One wide sketch for each record and shard, at the owner | 27% of the data before transport, and 264 candidates for 263 pairs | Kept |

Of its 170 bytes a record, 71 are sketches, 55 are the sequence numbers that tie postings to their record, and 31 are headers. Sending the ties is the
price of an office that remembers nothing between rounds. The owner saves each posting's place in its table of sketches, so a night asks only for what is new: 0.5%.

## What remains

Trigrams are a weak filter. Those 20,000 records have few distinct prefix tokens, so the owner compares more pairs within lists than there are pairs of records.
That took 22 s on four cores, and 12 s once a division had left the loop. Bytes are now linear, but time is still quadratic on such data.

At a threshold of 0.5, 100,000 land records have 810,000 true pairs, by their boilerplate. Those crowds are real, and go into blocks: 86% of the data.

## Commits

The ladder alone is `b9508bf`, and `68c61b3` added the wide sketch. The other two options were never built.
