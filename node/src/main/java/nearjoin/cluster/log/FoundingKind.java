package nearjoin.cluster.log;

/** Why an operator founds a cluster. */
public enum FoundingKind {
  /** No node has been part of a cluster yet. */
  FIRST,
  /** The voters have lost their run log, and go on without what it held. */
  ANEW,
  /** A backup follows. Until it is restored, no run begins and no result is read. */
  RESTORE
}
