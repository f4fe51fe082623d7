package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/**
 * A {@link PairGraph} as events. Like a {@link MemberList}, it has an anchor of its own, and parts
 * that fit into an entry.
 *
 * @param fact what leads from a judgement to the parts
 * @param lacking the parts that must be logged before it
 */
public record PairGraphParts(Fact.AllPairs fact, List<VerdictEvent> lacking) {
  private static final int BYTES_IN_A_PART = 8 << 10;

  public static PairGraphParts of(Occurrence cluster, VerdictView view) {
    byte[] graph = PairGraph.encode(cluster);
    long anchor = Hashes.mix(Hashes.digest(graph) + cluster.subject().key().all());
    Set<Subject.Key> logged =
        view.anchoredAt(anchor).stream().map(VerdictHistory::key).collect(Collectors.toSet());
    List<VerdictEvent> lacking = new ArrayList<>();
    for (int from = 0; from < graph.length; from += BYTES_IN_A_PART) {
      Subject.Key key = new Subject.Key(anchor, Hashes.mix(anchor + from));
      if (!logged.contains(key)) {
        byte[] part =
            Arrays.copyOfRange(graph, from, Math.min(graph.length, from + BYTES_IN_A_PART));
        lacking.add(VerdictEvent.listing(key, cluster.run().number(), new Fact.Pairs(from, part)));
      }
    }
    return new PairGraphParts(new Fact.AllPairs(anchor, graph.length), lacking);
  }

  /** Empty unless all parts are logged. */
  static Optional<PairGraph> read(Fact.AllPairs fact, VerdictView view) {
    ByteWriter graph = new ByteWriter();
    view.anchoredAt(fact.anchor()).stream()
        .flatMap(it -> it.events().getFirst().event().fact(Fact.Pairs.class).stream())
        .sorted(Comparator.comparingInt(Fact.Pairs::offset))
        .forEachOrdered(it -> graph.raw(it.bytes()));
    return Optional.of(graph.toBytes()).filter(it -> it.length == fact.bytes()).map(PairGraph::new);
  }
}
