# 101. One voter that was down stopped commands for healthy offices

- **Found by:** the tester of clients.
- **How it showed:** `load`, `sync`, `record` and `backup` exited 5.
- **Cause:** Each given node was asked for its name, with full patience, before the members were.
- **Fix:** Each is asked once, those that fail are passed over, and the search is repeated only while the office is unknown.
- **Cost:** A frozen node costs 6 seconds each time it is asked.
- **Test:** `LoadGuardsTest`. It fails if a node that is down ends the search.
- **Script:** `clients_one_voter_down_stops_load` exits 0.

Status: fixed
