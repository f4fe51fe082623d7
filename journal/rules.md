# Several rules in one run

**The problem.** One threshold and one set of fields cannot serve deeds, parcels and owners. A rule must keep every promise, changing one must resend only its records, and three rules on
separate kinds may cost a night at most 1.2 times the bytes of none. The join, the results and the verdicts all assumed one meaning of "duplicate".

## Where the rule goes

Only the last of these was built. The others were rejected from reading the code.

| Option | Why not |
|---|---|
| One join, in which a record under a rule is a member with a name of its own, and each rule is a root of one plan's tree | A plan has one digest and an office one lineage. Changing a rule would need births and deaths by rule inside a chain, and every class that reads the plan's threshold or order would need the cell's rule |
| Salt each token with its rule, and share the cells | A cell's table has one threshold |
| One result, whose records carry a rule | Every update, merge and compaction would have to keep rules apart, since a block has one threshold |
| **The whole protocol, and the whole result, once for each rule** | Each rule pays for its own messages. See below |

Three small things made that enough.

- **A record that a rule does not cover has no tokens.** The coverage is part of the rule's match settings, and the tokeniser applies it. Signing, rewrites, the oracle and the audit already
  handled records without tokens, so none of them knows of coverage. A write that moves a record out of a rule is a death like any other.
- **Slots.** A node has sixteen instances of office and owner, behind a transport that numbers their messages. Their code did not change. No answer rests on which rule has which slot, since
  plans and lineages are already checked by the digest of their settings, and that covers the rule's name.
- **Results side by side.** A manifest with rules is a list of plain manifests. Updates, copies and erasure work on one plain result at a time, and readers see the segments of all.
  Without rules the manifest's bytes are unchanged, and so are a verdict's key and bytes.

## Verdicts across names

The rule is part of a verdict's key, so at first a new name, or a registry's first rules, hid every verdict. One verdict for all rules would have mended that, but two records can be
one parcel and two owners. A reader that falls back to other keys would have touched every index. So the leader's pass after a publication gives the verdict again under each new rule (`Handover`),
which changes no format. That copies the note, so erasing notes now covers all rules. One flaw remains: a verdict withdrawn under the new name returns if the old name does.

## Bytes

Outside count of `bench`, 20 offices, with one rule for each of the three kinds. Each ratio is to the same night without rules, and every run was exact.

| Step | Records, seed | Nights |
|---|---|---|
| Each rule sends its own messages | 1 million, 501 | 1.21, 1.25 |
| Small calls to one office are bundled, and samples are of covered records | The same | 1.15, 1.09 |
| | 1 million, 611 | 1.08, 1.12, 1.09 |
| | 1 million `national`, 612, on 10 Mbit/s and 40 ms | 1.12, 1.06, 1.02 |
| | 200,000, 613 | 1.21, 1.18, 1.14 |
| Bundles are packed, and assignments bundled | 200,000, 613 | 1.18, 1.13, 1.14 |
| | 1 million `mixed`, 614 | 1.07, 1.08, 1.10 |
| Again, on a later build | 200,000, 613 | 1.09, 1.12, 1.13 |
| | 1 million, 615, on 10 Mbit/s and 40 ms | 1.09, 1.06, 1.17 |

Of the first night's extra 61 KB, about 55 were the headers of TLS and TCP/IP on 587 more packets. A call now waits up to 50 ms for the other rules' calls, and a question up to 2 s while another rule's join runs.
A bundle's answer leaves out whatever failed or is too large, and its caller asks again alone. So errors need no encoding of their own. Bundling and the sampling were measured only together. How many calls meet in a bundle depends on timing, so one night varies by about 0.08 between tries, which is more than packing gains.

What is left is about 0.7 KB of messages for each office: three statements, and the rules themselves, which go out with each cutoff. So offices of much under 10,000 records should miss the 1.2.
A digest in place of the rules would save 110 bytes of that, and was not built. Offices also leave out the deaths of records that a rule never signed; that was in from the start, and not measured alone.

First runs moved 0.93 to 1.01 times as much. Three samples and plans cost more, and each kind's own order gives shorter signatures. They took 1.1 to 1.6 times the CPU on a busy machine, since an office reads its store once for each rule.

## Wrong guesses

- **A removed rule's files were to go at the office's next preparation.** But an office without writes is never asked to prepare. The leader now asks all once when a rule goes.
- **A rule's share of the records was first folded into its cells' shares.** A trial's forecast then counted it twice. A plan now counts only the records that its rule covers.
- **A plan was renewed when all records had grown fourfold.** A rule that is set before its kind is loaded would have kept an order learnt from nothing. Now the leader samples again once
  the new records could have made that rule's grow fourfold, and keeps the plan if they have not.
- **A lapsed verdict's digest was taken under the rule's coverage.** A record that a changed rule left out then had the digest of no tokens, and its verdict could not come back with it.

## Benchmark: three rules

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile P --records N --offices 20 --seed SEED --days 3 --no-baselines --rules FILE

FILE has one rule for each of the three kinds. The figures are multiples of the same run without rules, and a night must stay within 1.2.

| Records | First run | Its CPU time *(busy)* | Three nights |
|---|---|---|---|
| 1 million `mixed`, seed 614 | 1.00 | 1.3 | 1.07 to 1.10 |
| 1 million `regional`, seed 615, with `--link 10mbit/40ms` | 1.01 | 1.3 | 1.06 to 1.17 |
| 200,000 `regional`, seed 613, twice | 0.93, 0.96 | 1.4, 1.6 | 1.09 to 1.18 |

The rules add about 1 KB a night for each office, so smaller offices than these would miss the 1.2.
