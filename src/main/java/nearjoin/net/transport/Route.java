package nearjoin.net.transport;

/**
 * A kind of request. Ids 1 to 63 belong to the control plane, and 64 to 127 to the join.
 *
 * @param phase the name under which its requests and answers are counted
 */
public record Route(int id, String phase) {}
