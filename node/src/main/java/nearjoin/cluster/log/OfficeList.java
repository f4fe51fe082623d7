package nearjoin.cluster.log;

/**
 * Whether the roster is known to name every office. An office that joined in lost entries may be
 * down, and no other node need remember it, so only an operator can tell.
 */
public enum OfficeList {
  /** The founding file is taken for whole, since the operator has founded a new cluster. */
  PRESUMED,

  /** The cluster has had an earlier run log. No run completes. */
  IN_DOUBT,

  CONFIRMED
}
