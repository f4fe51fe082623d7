# Sketch rounds: how many, and how large

## The problem

Each round costs every posting still in doubt a selection bit, and every office a request and an
answer of about 260 bytes with packets, and a round trip. Each larger step wastes, on average, half
of itself. Commit `9a75026` takes the ladder from a system property.

## First runs

Payload bytes a record, `regional`, from `join.ByteStudy`. A ladder lists the buckets after each
round; 1 means the size alone. Rows compare only within a group.

| Group | Ladder | Total | Sketches |
|---|---|---|---|
| 1 million, before the local tier | 8, 16, 24, 32, 48, 64, 96, 128 (as designed) | 35.4 | 20.1 |
| | 12, 16, 20, 24, 28, 32, 40, 48, 64, 96, 128 | 35.6 | 20.2 |
| | 1, 12, 20, 28, 36, 48, 64, 96, 128 | 34.3 | 19.0 |
| 2 million, with it | 1, 12, 20, 28, 36, 48, 64, 96, 128 | 26.2 | 9.6 |
| | 1, 14, 24, 36, 56, 96, 128 | 26.6 | 10.1 |
| | 1, 10, 16, 22, 28, 36, 48, 64, 128, guests at 64 | 25.4 | 9.6 |
| | The first of these, stopping sooner on likely matches | 26.1 | 9.5 |
| | The first of these, pushing only at 16 to 1, not 10 | 26.8 | 10.6 |

The size deserves a round of its own, since it refutes many postings that 8 bits would not have.
Otherwise the optimum is flat. We took 1, 12, 18, 26, 36, 48, 72, 128, with guests at 72.

[Stems](stems.md) brought many guests with short lists to face, and moved the optimum. We now take 64 for 72, and push from 5 to 1:

| Guests' buckets, and the ratio for a push | 2 million records, 40 offices | 3 million, 4 offices |
|---|---|---|
| 72, 10 to 1 | 22.4 | 14.8 |
| 48, 10 to 1 | 22.8 | |
| 60, 7 to 1 | 21.7 | |
| **64, 5 to 1** | **21.6** | **14.0** |
| 56, 5 to 1 | 21.6 | |

On a 600 ms link, two more rounds cost 2.4 seconds of a run, and save 0.4 bytes a record. At 50,000
records an office and 2 Mbit/s those bytes take 0.1 seconds, so fewer rounds would be a little
faster there; at 4 million records they take 6. Bytes come first, so the rounds stay.

The design sent postings with negative slack in a second wave, under a cap for each token. Making
the lead the first round does the same with no mechanism of its own.

## Nights: the rival that lost

In a night at 1,000 offices a message carries a few hundred postings, and packets outweigh bits. So
commit `9c7afc9` took five long strides when an office had under 2,000 new postings in a shard. At 5
million records and 100 offices, sketches went from about 15 bytes a change to **276**.

We had reasoned about new postings only. Most old postings stopped at 12 buckets or fewer, and
a stride that passes their level asks every one of them for more before it has tried the bits that
they already gave. Reverted in `f96b971`.

## Nights: strides, the second time

The stand-in's night moved 0.273% against a goal of 0.2%. We captured the packets of a proxy: 40 offices of 50,000 `storm` records, with 14 shards forced. It moved
5.7 KB for each office and shard, against the stand-in's 6.1. A conversation had up to 13 rounds, and in a small office most carried under 30 bytes.

| One round | Bytes |
|---|---|
| TCP/IP headers of the request and the answer | 104 |
| Two bare acks | 104 |
| Two TLS records, of which the JDK pads each by 16 | 76 |
| Frames, envelope, two digests and the tally | 46 |

So only fewer rounds could give a quarter. The rival above lost because a list was compared on one level. Judging each pair on the lower of its two levels
(`filters.UnevenSieve`) removes that cause: an old posting is asked only once its own bits have failed, and then nine in ten need just one more level.

The figures are bytes a conversation on seed 1, with 5 million records in 100 offices, in memory: payload, 4% for its packets, and 285 for each call.

| Schedule | Rounds of headers, sketches and names | Payload of those | All bytes |
|---|---|---|---|
| A level a round, with the guests in the first | 9.0 | 1,391 | 5,745 |
| All postings to one level, priced by their number; best of eleven settings | 3.9 | 1,836 | 4,851 |
| The same, with longer strides | 3.0 | 2,314 | 4,990 |
| **Each posting to the level that its lead foretells, then two levels, then the top** | 3.0 | 1,350 | **3,987** |

We had expected one level for all to be enough. But 43% of the postings are refuted by their lead alone, and a common stride wastes most on them. A count of
where each posting stopped showed that the lead nearly decides it: one level for each two positions. Both ends know the lead, so the guess costs no bits, and it saves
the selection bits of the rounds that it skips. Telling the office each list's greatest lead and length as well would have saved about 30 bytes, less than the telling costs.

The best bias is 7 or 8 at 5 million records and 8 at 20 million, and one step off costs 2% or 3%. Beyond that, `owner.Pricing` extrapolates. In a first run, with 30,000 postings a
conversation, even a timid guess cost 3% more in headers and sketches, so there is none. The limits of 1,500 and 8,000 between the two are by arithmetic.

On real processes the proxy's night fell from 3.24 to 2.18 MB (seed 6001) and from 3.27 to 2.20 MB (6002). But the first version tripled a night of `qgram:3`, from 91 to 294 KB:
one old posting of unknown size made its whole list of long records climb. Since `c3e945f` a list gives sketches only once a record in doubt is known to be short, and that night moves 88 KB.

Finer contexts for sizes and selections, by tier and level, changed a first run by under 0.1% and cost nights up to 0.7%. So its bytes stay where they were, in one or two rounds fewer.

The schedule of a level a round last stands in `87227fb`, and `143c54c` replaced it. The two schedules with one level for all were never committed.

Not built:

- Push in one message with a round of sketches. The host's answer adds rows, so they would have to be numbered a third time, for 330 bytes.
- Shorter digests and envelopes: about 25 bytes a round, for a weaker check.
- Fewer bare acks. The office's ack waits 40 ms for the answer, but `--link` holds the answer that long before the kernel sees it. A real link should let more acks
  ride, so the benchmark errs against us. We left that alone, since it would change the measure and not the product. The owner's ack cannot wait for the next round.

## Naming postings

The design named a posting by list generation and place. Exact counts in the census let both ends
number an office's postings by rank instead, so a request is a set of integers, and an office that has
restarted can be caught up by replaying the earlier selections.

## Codes

Gaps, leads, sizes and selections go through one adaptive range coder of about 150 lines. Golomb
and Elias-Fano codes from a library fit the census gaps, but not selection bits, which are worth well
under a bit each once the lead is known. One coder for all is within 2% of the entropy of random gaps
(`RangeCodeTest`), and has no parameter to plan.
