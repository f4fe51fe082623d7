# 2113: An entity's id is issued twice

**Found by.** A tester of 46065827.

**How it showed.** The only voter went back to a snapshot from an open run, and published that run again. One id then stood for other records, and a stale cursor was accepted.

**Cause.** The issuer was derived from the log's state, which went back too.

**Fix.** It is drawn at random for each publication.

**Cost.** Ids of different runs no longer share their first part.

**Test.** `EntityFaultsTest.noTwoPublicationsShareAnIssuer`.

**Script.** Since [2842](2842.md) the voters see that they have gone back, so our copy gives `office confirm` when `status` asks. It still fails on 46065827.

Status: fixed
