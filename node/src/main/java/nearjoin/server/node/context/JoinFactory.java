package nearjoin.server.node.context;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Folders;
import nearjoin.config.NodeConfig;
import nearjoin.join.postings.PostingJoin;
import nearjoin.join.postings.PrefixJoin;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.signatures.SignatureJoin;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Rate;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;
import nearjoin.results.ResultHeap;

/** Makes a node's part in both join protocols. */
public interface JoinFactory {
  /** What the planner takes a link to carry if the configuration does not say. */
  Rate USUAL_LINK = Rate.parse("10mbit");

  String SIGNATURES_FOLDER = "signatures";

  Joins create(NodeContext node, Transport transport, Snapshots snapshots);

  /**
   * A system property that gives a plan at least this many cells. That costs bytes, and is only for
   * fault tests that need several owners on few records. See
   * journal/checking-verdicts-and-erasure.md.
   */
  String LEAST_CELLS = "nearjoin.least.cells";

  /** Likewise, one that has a head spread even a small cell over so many hubs of its site. */
  String LEAST_SLICES = "nearjoin.least.slices";

  /** The joins that the shipped program runs. */
  static JoinFactory of(NodeConfig config) {
    Rate link =
        Stream.of(config.rateCap(), config.link() == null ? null : config.link().rate())
            .filter(Objects::nonNull)
            .min(Comparator.comparingLong(Rate::kilobitsPerSecond))
            .orElse(USUAL_LINK);
    return of(
        Tuning.DEFAULT,
        link,
        Integer.getInteger(LEAST_CELLS, 1),
        OwnerHeap.Portions.USUAL.withLeastSlices(Integer.getInteger(LEAST_SLICES, 1)));
  }

  /**
   * Tests scale the joins down. None of these values can change a result.
   *
   * @param leastCells how many cells a plan must have, even if they do not pay
   */
  static JoinFactory of(Tuning postings, Rate link, int leastCells) {
    return of(postings, link, leastCells, OwnerHeap.Portions.USUAL);
  }

  /** The same, with smaller segments and passes at an owner. */
  static JoinFactory of(Tuning postings, Rate link, int leastCells, OwnerHeap.Portions portions) {
    return (node, transport, snapshots) ->
        new Joins(
            new PostingJoin(
                new PrefixJoin(transport, snapshots, node.workFolder(), postings),
                node.office(),
                node.timing().patience()),
            new SignatureJoin(
                new SignatureContext(
                    transport,
                    snapshots,
                    node.disk(),
                    node.stamp(),
                    node.workFolder().resolve(SIGNATURES_FOLDER),
                    node.timing(),
                    link.kilobitsPerSecond() * 1000,
                    leastCells,
                    new LiveRules(),
                    ResultHeap.OF_THIS_NODE),
                new OwnerHeap(Runtime.getRuntime().maxMemory(), snapshots::heapBytes, portions),
                () -> dropPostingFiles(node.workFolder())));
  }

  /** They take about as much disk as the records, and a return to postings starts from nothing. */
  private static void dropPostingFiles(Path work) {
    try {
      Folders.sweep(work, name -> !name.equals(SIGNATURES_FOLDER));
    } catch (IOException e) {
      throw Parallel.explain(e);
    }
  }
}
