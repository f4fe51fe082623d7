package nearjoin.server.node.status;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Says at which end to look, for each link on which calls keep stalling. */
final class StalledLinks {
  private static final int MOST_NAMED = 3;

  private StalledLinks() {}

  /**
   * The problem of each node that has one. A hub calls everybody, so it is suspected only if it
   * stalls with most of them.
   *
   * @param stalled the peers that each node has reported
   */
  static Map<String, String> problems(
      Map<String, Set<String>> stalled, int members, Predicate<String> isHub) {
    Map<String, Set<String>> partners = new HashMap<>();
    stalled.forEach(
        (caller, peers) ->
            peers.forEach(
                peer -> {
                  partners.computeIfAbsent(caller, _ -> new TreeSet<>()).add(peer);
                  partners.computeIfAbsent(peer, _ -> new TreeSet<>()).add(caller);
                }));
    Map<String, Integer> suspicion = new HashMap<>();
    partners.forEach(
        (node, others) ->
            suspicion.put(
                node, (2 * others.size() > members ? 2 : 0) + (isHub.test(node) ? 0 : 1)));
    Map<String, SortedSet<String>> suspects = new HashMap<>();
    stalled.forEach(
        (caller, peers) ->
            peers.forEach(
                peer -> {
                  boolean own = suspicion.getOrDefault(caller, 0) > suspicion.getOrDefault(peer, 0);
                  suspects
                      .computeIfAbsent(own ? caller : peer, _ -> new TreeSet<>())
                      .add(own ? peer : caller);
                }));
    return suspects.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, it -> describe(it.getValue())));
  }

  private static String describe(SortedSet<String> others) {
    return "Its link to "
        + others.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
        + (others.size() > MOST_NAMED ? " and others" : "")
        + " takes connections but stalls them, as when large packets are dropped."
        + " Lower the link's MTU, or run `sysctl net.ipv4.tcp_mtu_probing=1` at both ends.";
  }
}
