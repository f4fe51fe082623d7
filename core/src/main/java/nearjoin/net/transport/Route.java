package nearjoin.net.transport;

/**
 * A kind of request. Its id is one byte, and is never used for anything else. Ids are dealt so:
 *
 * <pre>
 *   1 to  63  the control plane            134 to 139  founding and branches
 *  64 to  79  the posting protocol         140 to 149  witnesses
 *  80 to  95  hubs, slices and copies      150 to 155  roles of columns
 *  96 to 109  the signature protocol       160 to 165  credentials
 * 110 to 113  amendments of the plan       174 to 179  erasure and the trail
 * 114 to 119  checks and searches          183 to 191  entities
 * 120 to 127  audits and trials            192 to 247  bundles of 64 to 119
 *                                        167         the posting protocol
 * </pre>
 *
 * The rest of 128 to 191 belongs to the control plane.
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
