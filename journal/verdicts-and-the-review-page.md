# Verdicts, and the review page

## What a verdict is attached to

It must carry over while its records are unchanged, and never stand beside records that the auditor did not see.

| Key | Fault |
|---|---|
| The cluster's number | Changes every run |
| Offices and ids | Outlives a correction, unless every publication also rewrites verdicts |
| A hash of the records' content | Contents are at the offices, so each list would wait for thin links |
| **A hash of (office, incarnation, sequence number) of all its records** | Lapses if a record is changed and changed back, and for a whole office after an accepted loss |

The last errs only towards asking again, and publication never touches verdicts. Its price: a verdict on a cluster that grows every night
lapses every night.

## What "new" means

A cluster with a new *pair* would need the base result and a difference of blocks before the first page could show. A cluster is instead
new if it has a record version that the base result did not name: one stored bit a record. It differs for a corrected record that still
matches, which is just the case where a verdict has lapsed, and for old records that match only under a new threshold.

## Downloads

A browser streams to disk only from a plain link, which cannot carry a credential's header. Fetching into memory fails at a billion pairs, a
cookie brings forged requests with it, and a secret in the address ends up in histories. So the page asks for a ticket that works once.

## Formulas

The usual guard lists `= + - @`. Ours lists what is safe, a letter or a digit, which also covers blanks before a sign and full-width signs.
`nearjoin pairs` stays exact by default, since scripts join on its ids; the page's CSV is always guarded.

## No framework

The page has three views and no state but its address, so plain modules need no build step and no packages. All elements come from one
function that makes strings into text nodes, and the content security policy refuses markup from strings outright.

The cost showed once: rebuilding a view on each click dropped a half-typed note. Drafts are now kept by subject.

It showed again as a browser test that failed 5 times in 14. The page opens the first cluster by itself. A look-up of one of its records then
rebuilt the comparison that was already on show: the table gave way to "Loading…", and the note lost the focus and the next keys. A longer wait in
the test would have hidden that. The comparison now stays while its pair does, and a test types through such a look-up. The same reading found two
late answers that could undo a newer view, a look-up's redirect and the notices of newer runs. Both are now dropped.

With 1.9 billion pairs on eight node processes, five views each loaded in 0.13 to 0.30 s in Chromium, from a blank tab to both records or the last chart shown.

## Commits

Only the chosen key was committed (`bb93858`). The page that dropped notes last stands in `29dc400`, and the one that rebuilt its comparison in `463389a`.
