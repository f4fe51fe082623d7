# 187. Former voters on new disks founded a second run log

**Found by** the second tester of the operator's tools.

**How it showed.** A former only voter served "No run is complete yet", and refused the real voter. By the code, three replaced founders did the same.

**Cause.** Without a roster a node goes by `founding.json`, and the voters named there found at once.

**Fix.** The roster is kept in the mirror too and, once the voters are not those of `founding.json`, beside the node's key, which a node cannot start without (`RosterFiles`). A start takes the newest copy, so an old data disk does no harm either.
Voters without a log first ask the members (`Founding`). An only voter takes their word, and waits if it has records and none answers. Several take it if they have records, and otherwise wait and name the other voters.

**Tried or considered.** The first fix had only the mirror's copy, and so failed with both disks. Waiting for a member at every founding would stop the first one, whose members enrol later.
Stepping down when the real voter calls would let any member's key take over the run log.

**Cost.** One more small file. A founding can wait 20 s longer for a member whose address is silent. To begin anew under the same authority and voters, after a replacement, that file must go too.

**What no node can know.** If all three copies are lost or from before the replacement, on every founder, and no other member answers, then all that the founders can see is as on the first day.

**Test.** `FormerVotersTest` and `LostVotersTest.aFormerLoneVoterOnANewDiskFoundsNoSecondLog`. The script exits 0.

Status: fixed
