package nearjoin.join.signatures.lookup;

import nearjoin.join.signatures.office.SignedRecords;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.slices.hub.SliceService;

/** What checks read of a node's part under one rule. */
public record SlotFiles(
    PlanCache plans, SignedRecords office, OwnerService owner, SliceService slices) {}
