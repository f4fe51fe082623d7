package nearjoin.net.transport;

/**
 * A kind of request. Ids 1 to 63 belong to the control plane, 64 to 119 to the join, and 120 to 127
 * to audits. The control plane takes 128 to 191 too, and the join 192 to 247.
 *
 * @param phase the name under which its requests and answers are counted
 * @param anyProcess whether the answer is as good from a clone of the office. Only then may a call
 *     use a connection that the peer dialled, and so reach a peer that cannot be dialled
 */
public record Route(int id, String phase, boolean anyProcess) {
  /** A route whose calls go to the process at the office's address, and to no other. */
  public Route(int id, String phase) {
    this(id, phase, false);
  }

  public static Route toAnyProcess(int id, String phase) {
    return new Route(id, phase, true);
  }
}
