# 151. Under postings, a renewal that is given up leaves the wrong order

**Found by** the tester of the core, and the check of leads.

**How it showed.** The run failed with `ORDER_MISMATCH`. After a leader's death, so did every later night.

**Cause.** A pass saves its new order in the old one's place. After an office lost its index, the next pass was a night on the old order.

**Fix.** A saved order that is not the wanted one counts as lost, so the run starts from nothing with a new one. That also heals a cluster that has already published the wrong file.

**Tried or considered.** A name for each order would keep both, but published files are replaced only by name, so they would pile up.

**Cost.** One run from nothing.

**Test.** `JoinLossesTest.aSavedOrderThatIsNotTheBaseRunsCountsAsLost`, which fails without the fix. `core_postings_renewal_fails_after_lost_work` and `leads_postings_wrong_order_published_stops_all_nights` exit 0.

Status: fixed
