# 2326: An idle page kept showing an erased record

**Found by** a tester of 46065827, in Chromium. It stayed until the next click.

**Cause.** The check every 15 seconds asked only for newer runs.

**Fix.** It now also compares the result's digest, or for a clerk the listed findings. Still open: a record that is in no pair stays in an admin's Compare, and an erased id stays in a checker's last answer. Fetching the comparison again each time would fill the audit trail with reads that nobody made.

**Cost.** One more call every 15 seconds for each visible page.

**Test.** `StalePageTest`, in which the case of Compare is marked as expected to fail.

Status: open
