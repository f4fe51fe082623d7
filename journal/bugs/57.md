# 57. A clerk's page never learns of a new run, and its paging and exports mix runs

**Found by** the tester of the review page.

**How it showed.** Next gave "12–12 of 5, as of run 4" on a page of run 3, with no notice.

**Cause.** Pinning and news rested on a run's summary and the list of runs, which a clerk may not read.

**Fix.** `GET /v1/interim` also gives `latest_run`. A clerk's page puts that in the address, and polls it to tell of a newer run, the first run, or an interim result that has ended.

**Cost.** One small call each 15 seconds from a clerk's open page.

**Test.** `ChangingUsersTest`, which fails on the old page. There is no script.

Status: fixed
