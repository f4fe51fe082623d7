package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.search.SizePairs.Partners;

/**
 * Searches far more rows than fit in memory, one pile of an {@link AnchorPlan} at a time. Each
 * round reads all rows, and keeps the piles that fit. So a row is sorted under each of its keys
 * once, where {@link BlockPairs} sort it again for every other block.
 */
final class AnchorJoin {
  /** The share of the memory that is for a round's piles, */
  private static final double ROUND_SHARE = 0.75;

  /** and the most for one of them, which is also packed and listed. */
  private static final double PILE_SHARE = 0.1;

  /** A larger pile is searched alone, in at most this share. */
  private static final double LONE_SHARE = 0.3;

  /** A symbol that more of the rows have is common. */
  private static final double COMMON_SHARE = 0.08;

  /** More of those to an average row are a passage, which other searches disregard. */
  private static final double MOST_COMMON_SYMBOLS = 1.3;

  private static final double MOST_ODD_SHARE = 0.1;

  /** Most pairs must share more symbols than this, or their keys would be too many. */
  private static final int FEW_COMMON = 5;

  private final Sides sides;
  private final BlockReader reader;
  private final Workspace workspace;
  private final Tuning tuning;
  private final CommonRanks common;
  private final AnchorSide side;
  private final long usualRows;

  /**
   * @param reader its sink must be behind {@link Sides#guard}, since both sides are listed as one
   */
  AnchorJoin(Sides sides, BlockReader reader) {
    this.sides = sides;
    this.reader = reader;
    workspace = reader.workspace();
    tuning = workspace.tuning;
    common = CommonRanks.noLocals(tuning.localRanks());
    side = new AnchorSide(sides.merged().fresh(), common, reader);
    usualRows = side.usual.rows();
  }

  /** Returns false, having searched nothing, if anchors do not suit these rows. */
  boolean run() {
    if (side.census.sizes.length == 0) {
      return false;
    }
    SizePairs pairs =
        new SizePairs(
            side.census, side.census, Partners.LATER, AnchorPlan.SYMBOLS, workspace.bounds);
    if (!tuning.eager() && !suit(pairs)) {
      return false;
    }
    AnchorPlan plan = AnchorPlan.of(pairs, usualRows, tuning);
    side.countPiles(plan);
    // Largest first, so that each can borrow the arrays of the one before.
    List<Integer> piles =
        IntStream.range(0, AnchorPlan.PILES)
            .filter(it -> rowsOf(it) > 1)
            .boxed()
            .sorted(Comparator.comparingLong(it -> -charsOf(it)))
            .toList();
    if (!tuning.eager() && hasPassage()) {
      return false;
    }
    double pairsPerRow = sides.pairs() / piles.stream().mapToDouble(this::rowsOf).sum();
    IntConsumer onDone = pile -> workspace.pairsDone.add(pairsPerRow * rowsOf(pile));
    searchInRounds(plan, piles.stream().filter(it -> !isLarge(it)).toList(), onDone);
    for (int pile : piles.stream().filter(this::isLarge).toList()) {
      workspace.forgetArrays();
      searchAlone(plan, pile);
      onDone.accept(pile);
    }
    workspace.forgetArrays();
    sides.touching(side.oddRows).forEach(rest -> new BlockPairs(rest, reader).run(false));
    return true;
  }

  private boolean suit(SizePairs pairs) {
    double[] balance = {0};
    pairs.forEach(
        (size, partner, shared) ->
            balance[0] += (shared > FEW_COMMON ? 1 : -4) * pairs.count(size, partner));
    return balance[0] > 0
        && KeyJoin.suffices(pairs)
        && sides.rows() - usualRows <= MOST_ODD_SHARE * usualRows;
  }

  private boolean hasPassage() {
    long rows =
        IntStream.range(0, Symbols.COUNT)
            .mapToLong(this::rowsOf)
            .filter(it -> it > COMMON_SHARE * usualRows)
            .sum();
    return rows > MOST_COMMON_SYMBOLS * usualRows;
  }

  private boolean isLarge(int pile) {
    return timesTheRoom(pile, PILE_SHARE) > 1;
  }

  /** In a share of the memory, and in one array as it is and as {@link PackedRows}. */
  private double timesTheRoom(int pile, double share) {
    double longest = (double) Math.max(charsOf(pile), rowsOf(pile) * PackedRows.NARROW);
    return Math.max(
        (double) charsOf(pile) * Character.BYTES / (share * tuning.memoryBytes()),
        longest / (0.9 * BlockPairs.MOST_BLOCK_CHARS));
  }

  /** A pile that does not fit even alone is dealt into pieces, of which every two are searched. */
  private void searchAlone(AnchorPlan plan, int pile) {
    Block rows = side.pile(plan, pile);
    // Tests should see several pieces.
    double share = tuning.eager() ? PILE_SHARE : LONE_SHARE;
    int pieces = (int) Math.ceil(2 * Math.max(1, timesTheRoom(pile, share)));
    for (int one = 0; one < pieces; one++) {
      for (int other = 0; other < one; other++) {
        search(plan, pile, load(rows, one, other, pieces));
      }
    }
  }

  private Rows load(Block all, int one, int other, int pieces) {
    BitSet rows = new BitSet();
    all.wanted().stream()
        .filter(row -> row % pieces == one || row % pieces == other)
        .forEach(rows::set);
    Block block = reader.measure(Block.of(all.chunks(), rows));
    return BlockBuffer.forAnyOf(List.of(block)).load(block, reader);
  }

  private void searchInRounds(AnchorPlan plan, List<Integer> piles, IntConsumer onDone) {
    List<BlockBuffer> memory = piles.isEmpty() ? List.of() : memoryFor(piles);
    for (List<Integer> left = new ArrayList<>(piles); !left.isEmpty(); ) {
      Map<Integer, BlockBuffer> buffers = place(left, memory);
      side.load(plan, buffers);
      buffers.forEach(
          (pile, buffer) -> {
            search(plan, pile, buffer.rows());
            onDone.accept(pile);
          });
      left.removeAll(buffers.keySet());
    }
  }

  /** Each has room for any one pile. */
  private List<BlockBuffer> memoryFor(List<Integer> piles) {
    double allChars = piles.stream().mapToDouble(this::charsOf).sum();
    double rowsPerChar = piles.stream().mapToDouble(this::rowsOf).sum() / allChars;
    double room = ROUND_SHARE * tuning.memoryBytes() / (Character.BYTES + Long.BYTES * rowsPerChar);
    long total = (long) Math.min(allChars, room) + 1;
    long count = Math.ceilDiv(total, BlockPairs.MOST_BLOCK_CHARS);
    long chars = Math.max(total / count, charsOf(piles.getFirst()));
    long mostRows = piles.stream().mapToLong(this::rowsOf).max().orElseThrow();
    int rows = (int) Math.max(mostRows, (long) (chars * rowsPerChar) + 1);
    return Stream.generate(() -> new BlockBuffer(chars, rows)).limit(count).toList();
  }

  /** Finds room for as many piles as fit. */
  private Map<Integer, BlockBuffer> place(List<Integer> piles, List<BlockBuffer> memory) {
    Map<Integer, BlockBuffer> placed = new LinkedHashMap<>();
    for (BlockBuffer whole : memory) {
      BlockBuffer free = whole.behind(0, 0);
      for (int pile : piles) {
        if (!placed.containsKey(pile) && free.hasRoomFor(charsOf(pile), rowsOf(pile))) {
          placed.put(pile, free);
          free = free.behind(charsOf(pile), (int) rowsOf(pile));
        }
      }
    }
    return placed;
  }

  private void search(AnchorPlan plan, int pile, Rows rows) {
    if (rows.count() < 2) {
      return;
    } else if (AnchorPlan.isLocal(pile)) {
      IntPredicate isOwn = rank -> AnchorPlan.pileOfLocal(rank) == pile;
      new NextRankKeys(workspace, Group.within(rows), rows.count(), tuning.localRanks(), isOwn)
          .run(group -> searchWanted(group, true));
      return;
    }
    try (PackedRows packed = new PackedRows(rows, side.census, PackedRows.NARROW, workspace)) {
      for (AnchorKeys keys : plan.keysUnder(pile)) {
        if (!keys.pairs.isEmpty()) {
          new KeyPass(workspace, keys.under(pile, rows.count()), packed, packed)
              .run((long) (PILE_SHARE * tuning.memoryBytes()), 0)
              .forEach(group -> searchWanted(group, false));
        }
      }
      searchWanted(Group.within(packed.deferred()).knowing(common), false);
    }
  }

  /**
   * Parts the sides again. Labels cannot spare a cluster of old rows from meeting itself, if the
   * sink has labelled only some of them.
   */
  private void searchWanted(Group group, boolean mayUseKeys) {
    GroupJoin join = new GroupJoin(workspace, side.longest, mayUseKeys);
    if (sides.old().rows() == 0 || group.pairs() <= tuning.scanPairs()) {
      join.visit(group);
      return;
    }
    for (Group rest : withoutPairsOf(sides.old(), group)) {
      (sides.within() ? List.of(rest) : withoutPairsOf(sides.fresh(), rest)).forEach(join::visit);
    }
  }

  private List<Group> withoutPairsOf(Block rows, Group group) {
    return group
        .split((data, at) -> rows.wanted().get(Row.number(data, at)), workspace.workers)
        .rest();
  }

  private long rowsOf(int pile) {
    return side.pileRows[pile];
  }

  private long charsOf(int pile) {
    return side.pileChars[pile];
  }
}
