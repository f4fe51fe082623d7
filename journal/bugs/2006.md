# 2006. An office that went back to 0.5.0 acknowledged writes

**Found by** a tester of 46065827, with real processes.

**How it showed.** Its machine returned to a snapshot from before the upgrade. It numbered new writes like lost ones, so that its whole backup no longer fitted.

**Cause.** That release asks no witnesses, and the voters let it check in.

**Fix.** A node below the cluster's version is answered as an outsider, which every release obeys. An error would not do, since 0.5.0 takes that for being cut off.

**Cost.** The old node's refusal says that it is no member.

**Test.** `WitnessesTest.aNodeOnAReleaseThatTheClusterHasLeftIsToldThatItIsNoMember`. The copy of the tester's script waits for cluster version 4 instead of 3.

Status: fixed
