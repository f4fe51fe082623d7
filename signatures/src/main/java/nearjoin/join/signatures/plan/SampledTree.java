package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * A tree of cuts that grows one cut at a time, and knows which sampled records reach each leaf.
 * Cuts are learnt from half of the sample and leaves are measured on the other half, since a cut
 * spills less of the records that it was learnt from.
 */
final class SampledTree {
  private static final int LEAST_RECORDS = 60;

  private static final class Node {
    final List<SampledRecord> teaching;
    final BitSet measured;
    boolean tried;
    @Nullable Split split;

    Node(List<SampledRecord> teaching, BitSet measured) {
      this.teaching = teaching;
      this.measured = measured;
    }
  }

  private record Split(Cut cut, Node low, Node high) {}

  private final List<SampledRecord> measured = new ArrayList<>();
  private final Threshold threshold;
  private final int listedCount;
  private final Node root;
  private final List<Node> leaves = new ArrayList<>();

  SampledTree(List<SampledRecord> sample, Threshold threshold, int listedCount) {
    this.threshold = threshold;
    this.listedCount = listedCount;
    List<SampledRecord> teaching = new ArrayList<>();
    for (int i = 0; i < sample.size(); i++) {
      (i % 2 == 0 ? measured : teaching).add(sample.get(i));
    }
    root = new Node(teaching, new BitSet());
    root.measured.set(0, measured.size());
    leaves.add(root);
  }

  /** Cuts the largest leaf that has a cheap cut, and says whether there was one. */
  boolean grow() {
    for (Node leaf : List.copyOf(leaves)) {
      if (leaves.size() < CutTree.MOST_LEAVES
          && !leaf.tried
          && leaf.teaching.size() >= LEAST_RECORDS) {
        leaf.tried = true;
        Optional<Cut> cut = CutFinder.find(leaf.teaching, threshold, listedCount);
        if (cut.isPresent()) {
          split(leaf, cut.get());
          return true;
        }
      }
    }
    return false;
  }

  private void split(Node leaf, Cut cut) {
    Node low = side(leaf, it -> cut.goesLow(it.points(cut.score()), it.size(), threshold));
    Node high = side(leaf, it -> cut.goesHigh(it.points(cut.score()), it.size(), threshold));
    leaf.split = new Split(cut, low, high);
    leaves.remove(leaf);
    leaves.addAll(List.of(low, high));
    leaves.sort(Comparator.comparingInt(node -> -node.measured.cardinality()));
  }

  private Node side(Node parent, Predicate<SampledRecord> goes) {
    BitSet members = new BitSet();
    parent.measured.stream().filter(i -> goes.test(measured.get(i))).forEach(members::set);
    return new Node(parent.teaching.stream().filter(goes).toList(), members);
  }

  int measuredRecords() {
    return measured.size();
  }

  /** The measured records that reach each leaf, largest first. */
  List<BitSet> leaves() {
    return leaves.stream().map(leaf -> leaf.measured).toList();
  }

  /** The tree as it is now, without the cuts whose sides go to one cell. */
  CutTree toCutTree(int[] cellByLeaf) {
    return toCutTree(root, cellByLeaf);
  }

  private CutTree toCutTree(Node node, int[] cellByLeaf) {
    Split split = node.split;
    if (split == null) {
      return new CutTree.Leaf(cellByLeaf[leaves.indexOf(node)]);
    }
    CutTree low = toCutTree(split.low(), cellByLeaf);
    CutTree high = toCutTree(split.high(), cellByLeaf);
    return low.equals(high) ? low : new CutTree.Fork(split.cut(), low, high);
  }
}
