# Journal

One file for each key decision: the problem, the options with their numbers, and what went wrong on the way. Figures are those of the
day, often from a busy machine; the current ones are in [benchmarks](../docs/benchmarks.md). A section headed *Benchmark* has the whole method and every run behind one of those.

*The design* is the [starting design](starting-design.md). *The registry* is the land registry that nearjoin is meant for, and
*the stand-in* its scaled-down copy: 50 million records in 1,000 offices, on one machine.

[bugs/](bugs) has a file for each bug of 0.4.0 or later, and [what the fixes cost](what-the-fixes-cost.md) has their sum.
[Open reports](open-reports.md) have no test yet, and [some promises](weaker-promises.md) became weaker. Suspected bugs that were tried are listed [together](leads.md) and by area: [access](leads-access.md), [the core](leads-core.md), [erasure](leads-erasure.md), [limits](leads-bounds.md), [hangs](leads-hangs.md), [loading](leads-load.md), [memory](leads-memory.md), [the page](leads-page.md), [recovery](leads-recovery.md), [the store](leads-store.md), [sync](leads-sync.md), [verdicts](leads-verdicts.md), [voters](leads-voters.md).

## The join

| Entry | Decision |
|---|---|
| [The signature protocol](signature-protocol.md) | Owners pull chains of batches; names last through rewrites; runs overlap only while they wait |
| [Mornings](mornings.md) | A result every night from the last one, and complete runs from a ledger; the invariants, and what a model found |
| [The order](signature-order.md) | Coarse ranks, stems by shape, and a few more ranks before any verification |
| [Amending the plan](amending-the-plan.md) | Words that become common are moved, and only their holders are signed again; why no pair is lost |
| [Cuts](signature-cuts.md) | Only the cuts that links and machines call for |
| [Codes](signature-codes.md) | Sorted batches, with priors from the plan |
| [The owner's join](owner-join.md) | Groups, and bit-parallel scans |
| [One wave](one-wave.md) | Slow offices are probed, and only silent ones are passed over |
| [Sending while signing](sending-while-signing.md) | Owners hold early pages apart until a statement covers them; fewer and quicker rounds of questions |
| [Keys for the probe](keys-for-the-probe.md) | The owner's join again, without copying both rows of a pair into every group |
| [Packed rows](packed-rows.md) | The join a third time: rows of one cache line, longer keys, and crowds that share a clause |
| [Segments, and an owner's heap](segments.md) | Segments on disk, passes in memory, and an inbox; the layout for slices, copies and look-ups |
| [Folds and anchors](folds-and-anchors.md) | The join at the registry's size: waves, narrow vectors, rounds by key, and local ranks that many offices share |
| [The slowest cell](the-slowest-cell.md) | Why one of the registry's cells sets its night; far pairs are turned round; a cold join |
| [Slices](slices.md) | One cell on several hubs: segments that never change, groups that share a hub, and the count that proves a join |
| [Hubs and sites](hubs.md) | Nodes without records as owners, voters and witnesses; one cap for a site; what slices and copies build on |
| [Standbys](standbys.md) | A second hub mirrors the committed files of a cell, and takes over; moves without a resend; a second site is optional |
| [How a draft is read](drafts.md) | The office notes the options of its loads and sources, and a check searches each reading |
| [Checks of unsaved records](checks.md) | How an owner knows that it has an office whole, and why its index is a copy |
| [The bytes of duplicates](bytes-of-duplicates.md) | What each stream of a duplicate costs, against its floor |

## Rules

| Entry | Decision |
|---|---|
| [Several rules in one run](rules.md) | The protocol runs once for each rule |
| [Rules for deeds, parcels and people](choosing-rules.md) | What finds the known duplicates of real registers, where the defaults find almost none |
| [Fields that must agree](fields-that-must-agree.md) | A hash of their words ends every token, so the join is unchanged |
| [Roles and suggested rules](roles-and-suggestions.md) | Maps stay out of the plan; a model on a sample chooses a few exact joins |
| [What estimates may claim](estimates.md) | No precision without labels; a crowd weighs as one owner; pairs of records |
| [Trials](trials.md) | Estimate a run from a sample, and publish nothing |
| [Why a pair is gone](why-a-pair-is-gone.md) | Compare the two runs' rules, and ask the offices about the rest |

## The posting protocol

| Entry | Decision |
|---|---|
| [Starting design](starting-design.md) | Owners refute candidates from a census and sketches |
| [First version](first-version.md) | Plain postings and shipped records moved several times the data |
| [Token order](token-order.md) | Local tokens go first |
| [Stems](stems.md) | An office's identifiers share a few keys |
| [Sketch rounds](sketch-rounds.md) | Short steps where postings are many; at night, a guess from the lead and five rounds in all |
| [Long records](long-records.md) | One wide sketch for a record, not a longer ladder for each posting |
| [Sixty nights](nights.md) | Shed dead postings, and renew the order only for what that saves; heartbeats rest when idle |
| [Owner state and the pair loop](owner-state-and-the-pair-loop.md) | One stream in key order, a loop that vectorises, and an index for the longest lists |
| [A night's time](a-nights-time.md) | An index in two layers, and saved postings that sleep unless a new one can reach them |
| [Single writes during a run](writes-during-a-run.md) | Keep rows off the disk, and trickle the other working files |
| [A thousand nodes](scale.md) | Where the time goes, and what we got wrong about size |
| [Renewing the plan](renewing-the-plan.md) | Only for a reason, and announced; the estimate follows the last nights |
| [Verification and blocks](verification-and-blocks.md) | Power sums and a digest, instead of shipped records |

## Results

| Entry | Decision |
|---|---|
| [Format and streaming](result-format-and-streaming.md) | Compressed columns, and how pairs are streamed |
| [Results in segments](results-in-segments.md) | A manifest of mapped segments, and verdicts as a history in files |
| [Publishing as a stream](streamed-publication.md) | Only numbers stay on the leader's heap, and parts are built side by side |
| [Digests in results](digests-in-results.md) | What is new comes from comparing 32 bits of each record's tokens with the night before |
| [What a verdict stores](what-a-verdict-stores.md) | The facts that decide where it holds, and *pending* where they do not |
| [Indexing verdicts](indexing-verdicts.md) | An index for findings and progress, and the heap that a first run takes |
| [Counting blocks](counting-blocks.md) | Counts and a checksum by inclusion and exclusion, without expanding a block |
| [Verdicts and the review page](verdicts-and-the-review-page.md) | No framework for the page |
| [From a verdict to a correction](from-verdict-to-correction.md) | How findings reach an office, and close |
| [Clusters that grow](clusters-that-grow.md) | A verdict holds on its records as a part of a larger cluster |
| [A finding follows from the present](findings-from-the-present.md) | No history of nightly steps; a lost column fixes nothing and ends no entity |
| [One verdict for two records](one-verdict-for-two-records.md) | Rules share verdicts, and earlier ones that disagree are in conflict |
| [Entities](entities.md) | The model; each voter makes the table itself, from what a night touched |
| [Search](search.md) | Offices filter their paired records in memory, from a list that the first search brings |
| [The webhook](webhook.md) | An outbox in the run log; backups lack the secret |
| [Ids that are formulas](formulas-in-ids.md) | A saved file is guarded, and a pipe is exact |

## Agreement and transport

| Entry | Decision |
|---|---|
| [Transport](transport.md) | Receivers pull, and silence is probed |
| [Early elections](early-elections.md) | Voters check a leader when a request needs it, in place of a shorter timeout |
| [An office's fixed bytes](an-offices-fixed-bytes.md) | A binary cutoff and byte count; what is left is connections and packet headers |
| [Raft over our transport](raft-over-our-transport.md) | One port and one byte count; a read commits an entry |
| [Founding](founding.md) | A run log begins only at an operator's word, and an only voter stays where it is |
| [Voters that differ](voters-that-differ.md) | They stop and say so, and nothing mends them |
| [Voter admission](voter-admission.md) | No starting voter trusts its disk |
| [Witnessing the run log](witnessing-the-run-log.md) | Members hold the log's position, in place of chosen facts; a panel of five, or half of all |
| [Epochs and proven damage](epochs-and-proven-damage.md) | A run log says which history it is of, and is set aside only on proof |
| [Publication and the byte count](publication-and-byte-count.md) | Files are named by content; one end reports each byte |
| [Outsiders](outsiders.md) | A certificate alone opens nothing, and a stranger gets ten seconds |
| [The HTTP server](http-server.md) | Jetty, in place of the JDK's server and a relay |
| [Credentials and the trail](credentials-and-the-trail.md) | Credentials live in the cluster; each node keeps an audit trail |
| [Keeping copies current](keeping-copies-current.md) | Every contact with a voter compares the roster and the credentials; certificates are revoked by generation |
| [Simplifying](simplifying.md) | The roster and the credentials share one delivery, but not one file; what each simplification did to the size |
| [Modules](modules.md) | Ten modules along the layers; where tests live, and what they take |
| [Enrolment](enrolment.md) | Offices make their own keys, and one voter holds the authority |

## Records

| Entry | Decision |
|---|---|
| [Record store](record-store.md) | A mirrored log, not SQLite |
| [Whose a file is](whose-files.md) | Stamps on folders and backups; calls go only to an office's own address |
| [Lodging positions](lodging-positions.md) | An office tells the voters of its writes before it acknowledges them |
| [Witnesses](witnesses.md) | Two of three other nodes hold each write's position, outside the run log; it goes by datagram |
| [An office catches up](an-office-catches-up.md) | No read before a complete check; a pause counts as a start; saves of the same text are witnessed; repeats and receipts |
| [The working day](working-day.md) | A lone write costs 164 bytes; a chain of witnesses and several reports in flight were tried and dropped |
| [Branches](branches.md) | Each process writes in a branch of its own, so a store can always say what is in its history |
| [Tokenising on bytes](tokenising-on-bytes.md) | Bit masks for plain text, which gained less than hoped |
| [Tokenising](tokenising.md) | One scanner, with a table for ASCII |
| [Canonical values](canonical-values.md) | One token for a number's or date's spellings; ICU for folding and Chinese; a second tokeniser from the manual |
| [Reading roles](reading-roles.md) | The fields' spellings first; a word that may be a name stays |
| [Unread columns](unread-columns.md) | Each office counts its new writes, and tells only of trouble |
| [Revising the tokeniser](revising-the-tokeniser.md) | A revision in the settings, which follows the cluster version |
| [Whose a record is](own-records.md) | `sync` deletes only its own, and `load` guards later corrections |
| [The write guard](write-guard.md) | The store checks a write's conditions, and logs a version's source with it |
| [A credential's terms, and its renewal](credential-terms.md) | A renewal keeps the name, so that one revocation ends every secret |
| [Erasing a record](erasure.md) | It fails every unfinished run, and names the nodes that it missed |
| [Faster loading](faster-loading.md) | Records are copied, not parsed, and batches are pipelined in order |
| [Bulk writes](bulk-writes.md) | A request is saved up to its first bad line |
| [Client retries](client-retries.md) | Attempt numbers keep a late write from undoing a newer one |
| [Names, addresses and proxies](addresses-and-proxies.md) | How every address of a name is tried, and a proxy is told from a node |
| [Starting a command](command-start-up.md) | A class cache from a rehearsal, and no optimising compiler |
| [Reading files](reading-files.md) | Check first, then send; the id column finds the header |
| [Workbooks and Parquet](workbooks-and-parquet.md) | Two small libraries; a sheet is read as its CSV, by values and not by looks |
| [Following a database](following-a-database.md) | Compare everything on each pass |
| [One owner for an id](one-owner-for-an-id.md) | An edit by hand keeps an id's owner, and a pass skips the rows whose ids are others' |
| [Following a database by its log](following-the-log.md) | Take only keys from the log, and read the whole table on any doubt |
| [Doubtful readings](doubtful-readings.md) | Every warning refuses unless known to be harmless; settings are looked up; a second run tells a copy from a checkpoint |

## Evidence

| Entry | Decision |
|---|---|
| [Generator](generator.md) | A record is a function of its seed, within fixed limits |
| [Oracle](oracle.md) | An independent join, list by list |
| [Audit](audit.md) | A plain scan for a sample, at any size |
| [Outside count](outside-count.md) | The kernel counts the bytes |
| [Fault checking](fault-checking.md) | The verdict comes from what clients saw |
| [Checking overlapping runs](checking-overlapping-runs.md) | An interim result is held to its own label |
| [Checking verdicts and erasure](checking-verdicts-and-erasure.md) | A pair's notes are a list that only grows, so the checker needs no search |
| [Checking the release](checking-the-release.md) | The last fixes need the whole check again, since one of them stalled runs |
| [Checking the fixes](checking-the-fixes.md) | What ran on release 0.5.0, and how the scripts of old bugs had to change for 0.6.0 |
| [Checking hubs and amendments](checking-hubs-and-amendments.md) | Features that were tested alone are tried together, against a separate oracle |
| [Checking the features](checking-the-features.md) | Their users join the recorded history, and entities are held between two bounds |
| [The independent check of 0.6.0](the-independent-check-of-0.6.0.md) | Restores, followed tables and limited auditors join the recorded history |
| [The documents' contradictions](the-documents-contradictions.md) | Keep the stronger promise where the product can |
| [Measuring signatures](measuring-signatures.md) | Bytes and time against 0.3.0 |
| [Outside records](outside-records.md) | The largest office owns the cell, and small joins get coarser ranks |
| [The full stand-in](the-stand-in.md) | Where 50 million records spend their time, and what faults cost |
| [Rehearsing the registry](rehearsing-the-registry.md) | The steps of the largest benchmark, on one machine |
| [Running the registry](running-the-registry.md) | What 2.4 billion records showed, and why the run did not end |
| [Five thousand offices](many-offices.md) | Keep the oldest night open, and do nothing for all offices on behalf of one |
| [Absent and lost witnesses](a-lost-witness.md) | Call only the absent ones, and suspend a hub that stays silent |
| [What members remember when the voters forget](lost-rosters.md) | Members hand in their former rosters, whose counters merge in any order |
| [120 and 480 million records](a-fifth-of-the-registry.md) | 600 offices on about 100 machines, checked by audit |
| [Separate machines](real-machines.md) | Power cuts, thirty offices in three sites, the systemd unit, and a deadlock in the JDK |
| [Bad links](bad-links.md) | Time the chunks, count the stalls, and trust no single probe |
| [Fuzzing and the suite](fuzzing-and-the-suite.md) | Fuzz live nodes too; overlap only the tests that wait |
| [A thousand JVMs](a-thousand-jvms.md) | Lean nodes give their heap back |
| [Fast without the optimiser](fast-without-the-optimiser.md) | Write the hot loops for C1, and give owners fewer cores |
