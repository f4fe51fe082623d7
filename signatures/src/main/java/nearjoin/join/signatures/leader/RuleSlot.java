package nearjoin.join.signatures.leader;

import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;

/** What the leader uses of a node's part under one rule. */
public record RuleSlot(int number, SignatureContext node, PlanCache plans) {}
