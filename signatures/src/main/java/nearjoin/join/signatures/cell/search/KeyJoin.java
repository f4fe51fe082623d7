package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import nearjoin.join.signatures.cell.search.SizePairs.Partners;

/**
 * Searches a large group of strangers by keys of a few ranks. It copies the rows as {@link
 * PackedRows}, and sorts them by the keys of a {@link KeyScheme}. Under each key, the rows of one
 * side are <em>held</em> in matrices, and those of the other <em>probe</em> them. Holding costs
 * more, so in a night the old rows probe.
 */
final class KeyJoin {
  private static final int SAMPLE_ROWS = 64;

  /** A group of so many rows leaves its odd ones to another search, */
  static final int LARGE_ROWS = 1 << 21;

  /** if they are no more than these, and no more than this share. */
  private static final int ODD_ROWS = 1 << 15;

  private static final double ODD_SHARE = 0.002;

  /** Below this many times the other's rows, the side with the smaller records probes. */
  private static final int MANY_TIMES = 2;

  /** Most rows must share so many ranks with a partner of their size, and a third of theirs. */
  private static final int USEFUL_COMMON = 5;

  /** Hardly a stranger shares so many. */
  private static final int SHARP_COMMON = 9;

  /** Narrow rows may blunt the filter for one pair in so many. */
  private static final int PAIRS_PER_BLUNT = 10;

  /** So many chars fit one array of {@link PackedRows}. */
  private static final long MOST_CHARS = Integer.MAX_VALUE - PackedRows.WIDE;

  /** Its tables take about this much of each thread, however few the rows, */
  private static final int LEAST_THREAD_BYTES = 1 << 20;

  /** and this long to make. */
  private static final double SETUP_NANOS = 2e6;

  private final Workspace workspace;
  private final SizeBounds bounds;
  private final CommonRanks common;
  private final RankCuts cuts;
  private final int leastSize;
  private final int leastLocals;
  private final List<Group> unsearched = new ArrayList<>();

  private KeyJoin(Workspace workspace, Group group, RankCuts cuts) {
    this.workspace = workspace;
    this.cuts = cuts;
    bounds = workspace.bounds;
    common = group.common();
    leastSize = Math.min(group.left().leastSize(), group.right().leastSize());
    boolean leavesOddRows =
        common.pastLocals() && (group.rows() >= LARGE_ROWS || workspace.tuning.eager());
    leastLocals =
        leavesOddRows ? Math.min(usualLocals(group.left()), usualLocals(group.right())) : 0;
  }

  /**
   * Hardly a row has fewer. Those that do are shorter, and have partners of more sizes, so they
   * would cost all others more keys and a blunter filter.
   */
  private static int usualLocals(Rows rows) {
    Rows some = rows.spread(Math.min(rows.count(), ODD_ROWS));
    int[] locals = new int[some.count()];
    Arrays.setAll(locals, i -> Row.locals(some.data(), some.address(i)));
    Arrays.sort(locals);
    return locals[(int) (locals.length * Math.min(ODD_SHARE, (double) ODD_ROWS / rows.count()))];
  }

  /** Whether keys could be quicker than a scan that takes so long. */
  static boolean mayRepay(Workspace workspace, double scanNanos) {
    return workspace.usesVectors()
        && (workspace.tuning.eager()
            || (scanNanos > SETUP_NANOS && workspace.threadBytes() >= LEAST_THREAD_BYTES));
  }

  /** Present if most of the group's rows would have few keys and a sharp filter. */
  static Optional<KeyJoin> of(Workspace workspace, Group group) {
    KeyJoin uncut = new KeyJoin(workspace, group, RankCuts.NONE);
    int suited = uncut.suitedRows(group);
    // Tests should see both kinds.
    boolean triesCuts =
        workspace.tuning.eager()
            ? group.rows() % 3 == 0
            : suited < SAMPLE_ROWS && !group.common().disregarded().isEmpty();
    if (triesCuts) {
      KeyJoin cut = new KeyJoin(workspace, group, RankCuts.of(group, workspace.tuning));
      if (2 * cut.suitedRows(group) > SAMPLE_ROWS) {
        return Optional.of(cut);
      }
    }
    return 2 * suited > SAMPLE_ROWS ? Optional.of(uncut) : Optional.empty();
  }

  /** Whether the row shares a key with any partner that this holds for too. */
  boolean takes(char[] data, int at) {
    int size = Row.size(data, at);
    if (size >= SizeCensus.SIZES || Row.locals(data, at) < leastLocals) {
      return false;
    } else if (!isCut()) {
      return bounds.sharesAtLeast(BlockScheme.KEY_LENGTH, size, length(data, at), leastSize);
    }
    // A held row must be packed whole. A rank that is known and disregarded is taken off twice.
    int mostSymbols = common.tellingAmong(data, at, Row.length(data, at)) + common.count();
    return mostSymbols <= PackedRows.MOST_SYMBOLS
        && cuts.isReachedBy(data, at)
        && bounds.sharesAtLeast(BlockScheme.KEY_LENGTH, size, length(data, at), size);
  }

  /**
   * It must take all the group's rows.
   *
   * @return the look-alikes and the rows of oversized keys, whose pairs it has left unsearched
   */
  List<Group> run(Group group) {
    if (isCut()) {
      search(group.across(group.left(), group.right()), Partners.NO_SMALLER);
      if (!group.self()) {
        search(group.across(group.right(), group.left()), Partners.LARGER);
      }
    } else if (group.self()) {
      search(group, Partners.LATER);
    } else {
      search(leftProbes(group) ? group : group.across(group.right(), group.left()), Partners.ALL);
    }
    return unsearched;
  }

  private static boolean leftProbes(Group group) {
    long left = group.left().count();
    long right = group.right().count();
    return Math.max(left, right) >= MANY_TIMES * Math.min(left, right)
        ? left > right
        : group.left().medianSize() <= group.right().medianSize();
  }

  private boolean isCut() {
    return !cuts.equals(RankCuts.NONE);
  }

  private int length(char[] data, int at) {
    return Math.min(common.tellingAmong(data, at, cuts.length(data, at)), PackedRows.MOST_SYMBOLS);
  }

  private int suitedRows(Group group) {
    return Math.min(suitedRows(group.left()), suitedRows(group.right()));
  }

  private int suitedRows(Rows rows) {
    Rows some = rows.spread(SAMPLE_ROWS);
    int suited = 0;
    for (int i = 0; i < SAMPLE_ROWS; i++) {
      suited +=
          takes(some.data(), some.address(i)) && isSharp(some.data(), some.address(i)) ? 1 : 0;
    }
    return suited;
  }

  private boolean isSharp(char[] data, int at) {
    int size = Row.size(data, at);
    int length = length(data, at);
    // In a crowd, each size has some far shorter row, which sets the filter for all unless they are
    // cut.
    int partner = isCut() || common.disregarded().isEmpty() ? size : leastSize;
    return workspace.tuning.eager()
        || bounds.sharesAtLeast(Math.max(USEFUL_COMMON, length / 3), size, length, partner);
  }

  /** The left side probes. */
  private void search(Group group, Partners partners) {
    if (group.pairs() == 0) {
      return;
    }
    SizeCensus probes = new SizeCensus(group.left(), common, cuts, workspace.workers);
    SizeCensus held =
        group.self()
            ? probes
            : new SizeCensus(group.right(), common, RankCuts.NONE, workspace.workers);
    SizePairs narrow =
        new SizePairs(probes, held, partners, PackedRows.NARROW - PackedRows.FOOTER, bounds);
    int stride = !isCut() && suffices(narrow) ? PackedRows.NARROW : PackedRows.WIDE;
    if (fits(group, stride)) {
      SizePairs pairs = new SizePairs(probes, held, partners, stride - PackedRows.FOOTER, bounds);
      try (PackedRows left = new PackedRows(group.left(), probes, stride, workspace)) {
        if (group.self()) {
          search(group, pairs, left, left);
        } else {
          try (PackedRows right = new PackedRows(group.right(), held, stride, workspace)) {
            search(group, pairs, left, right);
          }
        }
      }
    } else {
      for (Group half : group.halves()) {
        search(half, group.self() && !half.self() ? Partners.ALL : partners);
      }
    }
  }

  private boolean fits(Group group, int stride) {
    long longer = Math.max(group.left().count(), group.right().count());
    return longer <= KeyMatrix.LANES
        || (longer * stride <= MOST_CHARS
            && group.rows() * stride * Character.BYTES <= Descent.roomBytes(workspace, group));
  }

  /** Whether every pair still shares a key, and few have a blunter filter. */
  static boolean suffices(SizePairs narrow) {
    double[] balance = {0};
    narrow.forEach(
        (size, partner, common) -> {
          int uncut =
              Math.min(
                  narrow.probes.leastLengths[size] - narrow.skips(size, partner),
                  narrow.held.leastLengths[partner] - narrow.skips(partner, size));
          boolean isBlunt = common < Math.min(uncut, SHARP_COMMON);
          balance[0] += (isBlunt ? 1 - PAIRS_PER_BLUNT : 1) * narrow.count(size, partner);
        });
    return balance[0] >= 0 && narrow.sharingAtMost(BlockScheme.KEY_LENGTH - 1).isEmpty();
  }

  private void search(Group group, SizePairs pairs, PackedRows probes, PackedRows held) {
    double progress = common.count() == 0 ? (double) group.pairs() : 0;
    for (KeyScheme scheme : new Directions(workspace, pairs, probes, held, group.rows()).choose()) {
      if (!scheme.pairs().isEmpty()) {
        boolean isExchanged = !scheme.pairs().probes.equals(pairs.probes);
        KeyPass pass =
            new KeyPass(
                workspace, scheme, isExchanged ? held : probes, isExchanged ? probes : held);
        unsearched.addAll(pass.run(Descent.roomBytes(workspace, group) * 3 / 4, progress));
        progress = 0;
      }
    }
    unsearched.add(group.with(probes.deferred(), held.deferred()));
  }
}
