package nearjoin.join.signatures.cell.search;

import java.util.function.Consumer;

/** Tries all pairs of a group, in tiles that fit a core's cache. */
final class TiledScan {
  private static final int SEED_ROWS = 128;

  /** How many ranks a tile's rows are expected to have. Longer ones make a smaller tile. */
  private static final int USUAL_LENGTH = 32;

  private final Workspace workspace;

  /** Searches what is left of a tile without the pairs that need not meet. */
  private final Consumer<Group> visit;

  TiledScan(Workspace workspace, Consumer<Group> visit) {
    this.workspace = workspace;
    this.visit = visit;
  }

  /** Tiles are sampled afresh, since earlier ones may have labelled their rows. */
  void run(Group group, int length) {
    int tileRows =
        Math.max(2, workspace.tuning.tileRows() / Math.ceilDiv(length, 2 * USUAL_LENGTH));
    if (Math.max(group.left().count(), group.right().count()) <= tileRows) {
      workspace.scan().run(group);
    } else {
      workspace.workers.forEach(group.halves(), half -> visitTile(half, length));
    }
  }

  /** Lets a few rows meet all others first, which gives most of a crowd its label. */
  boolean seeds(Group group, int length) {
    if (Math.min(group.left().count(), group.right().count()) < 4 * SEED_ROWS) {
      return false;
    }
    run(group.across(group.left().spread(SEED_ROWS), group.right()), length);
    if (!group.self()) {
      run(group.across(group.left(), group.right().spread(SEED_ROWS)), length);
    }
    return true;
  }

  /** Two rows of one office, or with one label, need not meet. Returns whether many were such. */
  boolean dropsSharedMark(Group group, GroupSample sample) {
    int office = sample.sharedOffice();
    int label = sample.sharedLabel();
    if (office == GroupSample.NONE && label == GroupSample.NONE) {
      return false;
    }
    Rows.Test marked =
        label != GroupSample.NONE
            ? (data, at) -> workspace.sink.label(Row.number(data, at)) == label
            : (data, at) -> Row.office(data, at) == office;
    workspace.workers.forEach(group.split(marked, workspace.workers).rest(), visit);
    return true;
  }

  private void visitTile(Group tile, int length) {
    if (tile.pairs() > workspace.tuning.scanPairs()
        && dropsSharedMark(tile, new GroupSample(workspace, tile))) {
      return;
    }
    if (tile.pairs() > 0) {
      run(tile, length);
    }
  }
}
