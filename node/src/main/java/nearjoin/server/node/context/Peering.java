package nearjoin.server.node.context;

import java.util.function.Supplier;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.Roster;
import nearjoin.net.transport.Transport;

/**
 * How a part outside this package calls other nodes, and answers them.
 *
 * @param members serves only members
 * @param voters serves only voters
 */
public record Peering(
    Transport members, Transport voters, Supplier<Roster> roster, ForwardedCalls forwarded) {}
