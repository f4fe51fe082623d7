# 27. An office that restarts without its uplink takes itself for a clone

**Found by** the tester of saved state.

**How it showed.** It neither took nor served records until the link was back.

**Cause.** The JDK lists only cards that have an IP address, so the machine's first card changed with the link.

**Fix.** `NetworkCards` also reads the idle cards from `/sys/class/net`, and the home notes all cards in use. A machine is the same if it still has the first, or uses none but those.

**Tried or considered.** Any card in common is not enough, since a clone keeps the address of a virtual bridge.

**Cost.** A container that gets a new card at each start still looks like a clone until a node has reached it. With several cards, 0.4.0 does not know the new note, and so asks once more.

**Test.** `HomeMachineTest`. It failed with the fix taken out. `state_restart_with_link_down_refuses_own_records` exits 0.

Status: fixed
