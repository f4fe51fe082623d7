package nearjoin.join.signatures.plan;

/** A cell's owner, and the share of all records that it gets. */
record CellLoad(OwnerCapacity owner, double share) {}
