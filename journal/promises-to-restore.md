# Promises that the shorter manual changed

The tester of the manual held that of `47f78b78` against the promises of `46065827`. What is weakened or lost is still promised. Check each sentence against the product before you put it back.

## 1. Weakened: the new text promises less

| Page | It now says | To restore |
|---|---|---|
| runs, deploy (Standbys) | A standby takes over in "up to five" minutes while busy with its own cell. Was 6 to 60 s, and at most 2 minutes more a night. benchmarks: a lost hub cost 235 s | "A standby takes over within a minute, and a night that loses a hub takes at most 2 minutes more." Needs code too (`leader/Cells`) |
| promises 3 | Runs fail "for as long as another office remembers it": the known issue became the promise's own limit | Drop the condition: "No office is ever skipped." |
| README | New exception: erased signatures can survive on a hub | Fix it (journal 900). erasure: "Members drop that office's signatures", which the page no longer says |
| README | New exception: a new voter may stay without a quorum | Fix it (journal 1200) |
| limits (Results) | "no node exits" is gone | "No node exits, and the last complete run stays readable." |
| limits (Runs) | An owner short of heap no longer keeps what it has | "It keeps the signatures that it has received." |
| limits | "lost", where it was "lost or rolled back" | "Voters whose disks may be lost or rolled back at once" |
| runs (Interim) | Published pairs stay "Unless the rules have changed" | "An absent office's published pairs stay, also if only a rule's name or threshold has changed, and so do those of unchanged records whose owner is away." |
| access (trail) | Invitations, enrolments and renewals are not listed | Add "invitations, enrolments and renewals". |
| scripting, runbook | Dropped | "A command for one office needs only that office, and some node that knows its address." |
| rules | "rename rules in one run and edit them in another" (the API's page keeps the full rule) | Link to `putVerdict`. |

## 2. Lost: no page says it any more

Safety first.

| Page | Sentence |
|---|---|
| sync | "It only reads your tables." |
| sync | "A pass reads one snapshot, and its memory does not grow with the rows." |
| sync | "A record that someone else has written or deleted since, or during the pass, is left alone. Ownership outlasts crashes and restores." |
| sync | "A pass that another overtakes starts again." |
| sync | "Any user who can read a SQLite database can follow it, and leaves no file that locks the application out." |
| sync | "A pass also looks at the records that others have written or deleted since the last." |
| sync | "`status` names a slot that has stopped moving. Passing `max_slot_wal_keep_size` costs only a full pass." |
| loading | "If a file changes during a load, the load stops, and has sent only what it checked." |
| load --help | "Text that is only partly UTF-8 is refused, and so is a workbook's date before 1900." |
| checks | "An erased record is never returned." |
| checks | "Checks go on after a restart, and with one hub lost. An office that reaches no voter answers as of the last run that it has heard of, or refuses." |
| erasure | "It exits 0 only once every member has shown that it does not hold the text." |
| erasure | "Kept runs stay readable, and exact but for the record's pairs." |
| erasure, runs | "An interim result stays until its run or a later one is published, or a record is erased." |
| erasure | "The id leaves every kept run's entities, and the feed." |
| entities, runbook | "Entities are on a majority of the voters before their run is published, and `voter backup` holds them and the links." |
| runbook | "A copy takes no writes, unless it kept the network card and folder and reached no voter." The page now says only "If it took writes" |
| runbook | "The node stops, and changes nothing" (foreign store); "It takes no writes" (no member; nobody at its address) |
| access | "A file that cannot be read shuts out only its holders." |
| access | "The node shows its token to no other server. A retired or revoked node cannot renew." |
| access | "Positions may go by UDP, encrypted but for the number of new writes." Without it, "Nodes speak TLS 1.3" is untrue |
| access | "Retirements and revocations are sent to every node at once, and `status` names those not yet told." |
| access | "Under `--no-self-renewal`, a writer's expiry is final." |
| review | "The page loads nothing from elsewhere, and stays on its run." |
| review | "An interim result has an orange band. The page says when an erasure has renumbered the clusters." |
| review | "After a sign-out, the tab opens none of the last user's addresses." |
| review, checks | "`/review#entity=ID` opens an entity. An admin finds the form at `/review#view=check`." |
| records | "A run also names a counted field that no record has." |
| records | "The cluster takes up a new revision only once all nodes have it, and verdicts outlast it. Nodes need not share a JDK build." |
| results | "An office or kind that the run lacks is an error, not an empty list." |
| runs | "An absent office is asked again every five minutes. Publishing a run fails older scheduled ones. From 30 open runs, one fails for each new night." |
| runs | "A cell moves at most twice a run, and no pair is verified twice." |
| runbook | "A leader with no room for a result hands the lead on." (now only in the changelog) |
| runs | "A record's bytes and disk do not grow from night to night." |
| runbook | "`voter replace` and `office retire` replace a lost witness, and a lost `witness-register` is copied from the others. A voter sets a foreign run log aside by itself if most voters hold the right one." |
| deploy | "Runs never put a cell on an office unasked. A silent hub that owns nothing costs a run 3 seconds, or 5 if it votes." |
| deploy | "`nearjoin_cell_copies`, `nearjoin_cell_copy_bytes` and `nearjoin_cells_without_copy` measure the copies." |
| deploy | "Copies grow only while a sixth of the room stays free. Copies and slices keep a run under a tenth of the data." |
| deploy | "An unfit or overloaded hub hands a cell over once its copy is complete. With `--remote-copy`, a lone hub has a standby too." |
| runbook | "A lost slice's segments are copied again, also between runs. If both hubs of a segment are away, the run waits up to 5 minutes, and those offices then resend." |
| rules | "A verdict holds under another map if the words that now count were judged. `compare` shows records by role, and names `same` fields that differ." |
| benchmarks, rules | The F1 on Febrl and the other outside sets is gone, though rules.md sends readers there. "A trial gives precision and recall with 95% intervals." |
| benchmarks | Musts that are met are no longer stated (4% and 4.5% for first runs, 0.06% and 0.12% a night, growth under 20%, partners in 50 ms), so they bind nothing |

## 3. Added, and so promised too

| Page | Promise |
|---|---|
| promises 5 | **Under 10% for every synthetic profile but `owners`, from 50,000 records an office on average, first run too.** Was `regional` and `sparse-ids`, and `storm` from 5 million |
| promises 3, runbook | Runs fail (`offices that this run lacks`) while another office remembers one that the voters forgot. `voter found --anew` takes over the members that any node in `founding.json` knows |
| API | A call waits a minute for a leader and then gets 503. `Nearjoin-Leader-Wait-Ms` shortens that |
| scripting, runbook | Without a leader, a command keeps to `--patience`, says why, and exits 5. An office can be backed up or read meanwhile. `status` works at an office with no voter up, and has `nodes[].api` |
| review, API | `parts=true` withdraws a grown cluster's earlier verdicts, or erases their notes, "and not its own or its pairs'" |
| access | The trail lists changes to links |
| loading | A sheet is refused if any one formula has no saved result |
| access | Three steps move the authority; a cluster works with no `authority_folder` |
| runbook | Each procedure's symptom, loss, steps and printed words; the undoing of `--salvage` and `--replace`; `FILE.set-aside-N` whenever the earlier backup "may hold more" |
| deploy | Five hubs and two offices as printed, with `status --check` at 0 within a minute of `voter found` |
| tutorial, scripting, results, entities, checks, erasure | The examples give the printed output |
| upgrade | The four steps; "The cluster keeps working meanwhile" |
| protocol | Early pages count only under the stated hash, outlast the owner's restart, and go at an erasure or a failure |
| README, benchmarks | 2.4 billion records: 2.60% and 53 minutes, 0.034% and 8 minutes a night; musts of 3.3%, 10%, 90 minutes, 0.05%, 300 s and 180 s |
| rules | A trial's time is good to a factor of 4 (was "rough") |
| changelog | A voter whose disk goes back drops erased notes at once |

Stronger because a condition was dropped:

| Page | Now without a limit | The limit was |
|---|---|---|
| limits | All input past a limit is refused with `OVER_LIMIT` or `BAD_INPUT` | "unless a row says otherwise" |
| runs | "one wrong clock does no harm" | The schedule only (bugs 2140, 2146) |
| results | `pairs`, `clusters` and `export` take the same filters | `export --help` keeps the limit for fixed findings only |
| runs | `--plan-for` makes a new plan in the next run | From 5,000 records |
| review | A verdict holds "while its records have the words that you saw" | The compared tokens |
