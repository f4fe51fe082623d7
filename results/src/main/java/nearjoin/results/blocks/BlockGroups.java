package nearjoin.results.blocks;

import java.util.stream.IntStream;
import nearjoin.results.DisjointSets;

/**
 * Finds which of a block's members its pairs connect, while looking at few of those pairs.
 *
 * <p>A member already connected to the hub, the member with most partners, need not list its own:
 * each of its pairs either lies within the hub's group, or has another end that does list them.
 */
public final class BlockGroups {
  private final BlockExpander expander;
  private final int[] partners;
  private final DisjointSets groups;

  private BlockGroups(BlockExpander expander, int[] partners) {
    this.expander = expander;
    this.partners = partners;
    groups = new DisjointSets(partners.length);
  }

  /** For each member, the first member of its group. */
  public static int[] of(BlockExpander expander, int[] partners) {
    return new BlockGroups(expander, partners).connectAll();
  }

  private int[] connectAll() {
    int hub = busiest(IntStream.range(0, partners.length));
    connect(hub);
    // The hub has no partner in its own office; one of its partners brings those in at once.
    connect(
        busiest(IntStream.range(0, partners.length).filter(at -> at != hub && joined(at, hub))));
    for (int member = 0; member < partners.length; member++) {
      if (partners[member] > 0 && !joined(member, hub)) {
        connect(member);
      }
    }
    return groups.roots();
  }

  private int busiest(IntStream members) {
    return members.reduce((a, b) -> partners[b] > partners[a] ? b : a).orElse(0);
  }

  private boolean joined(int a, int b) {
    return groups.root(a) == groups.root(b);
  }

  private void connect(int member) {
    expander.forEachPartner(member, 0, (partner, _, _) -> groups.join(member, partner));
  }
}
