package nearjoin.server.node.voter;

import java.util.OptionalLong;
import nearjoin.cluster.log.Roster;

/**
 * A founded cluster.
 *
 * @param id see {@link nearjoin.cluster.log.LogState#foundingId}
 * @param justNow false if it was founded before the call that asked for it
 */
public record Founded(OptionalLong id, boolean justNow, Roster roster) {}
