package nearjoin.join.signatures.plan;

import java.util.Collections;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * How records are dealt to owners.
 *
 * @param owners the proposed owner of each cell
 * @param shares the share of all records that each cell should get. They add up to 1 or more
 */
record Cells(CutTree tree, List<String> owners, List<Double> shares) {
  private static final int SHARE_STEPS = 4096;

  Cells {
    shares = shares.stream().map(share -> Math.ceil(share * SHARE_STEPS) / SHARE_STEPS).toList();
  }

  static Cells one(String owner) {
    return new Cells(new CutTree.Leaf(0), List.of(owner), List.of(1.0));
  }

  /** A cell for each owner, whatever the records are like. Most go to several. */
  static Cells byHash(List<String> owners) {
    CutTree tree = CutTree.byHash(0, owners.size());
    return new Cells(tree, owners, Collections.nCopies(owners.size(), 1.0));
  }

  void write(ByteWriter out) {
    out.list(owners, out::text);
    shares.forEach(share -> out.number((long) (share * SHARE_STEPS)));
    tree.write(out);
  }

  static Cells read(ByteReader in, int listedCount) {
    List<String> owners = in.list(in::text);
    if (owners.isEmpty() || owners.size() > CutTree.MOST_LEAVES) {
      throw ByteReader.malformed("a plan with " + owners.size() + " cells");
    }
    List<Double> shares =
        owners.stream().map(_ -> in.below(SHARE_STEPS + 1) / (double) SHARE_STEPS).toList();
    return new Cells(CutTree.read(in, owners.size(), listedCount), owners, shares);
  }
}
