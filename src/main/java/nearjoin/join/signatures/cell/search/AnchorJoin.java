package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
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
  private final boolean within;
  private final BlockReader reader;
  private final Workspace workspace;
  private final Tuning tuning;
  private final CommonRanks common;
  private final AnchorSide fresh;
  private final AnchorSide old;
  private final long usualRows;

  AnchorJoin(Sides sides, BlockReader reader) {
    this.sides = sides;
    within = sides.within();
    this.reader = reader;
    workspace = reader.workspace();
    tuning = workspace.tuning;
    common = CommonRanks.noLocals(tuning.localRanks());
    fresh = new AnchorSide(sides.fresh(), common, reader);
    old = new AnchorSide(sides.old(), common, reader);
    usualRows = (long) fresh.usual.rows() + old.usual.rows();
  }

  /** Returns false, having searched nothing, if anchors do not suit these rows. */
  boolean run() {
    if (fresh.census.sizes.length == 0) {
      return false;
    }
    List<SizePairs> pairs = sizePairs();
    if (!tuning.eager() && !suit(pairs)) {
      return false;
    }
    AnchorPlan plan = AnchorPlan.of(pairs, usualRows, tuning);
    fresh.countPiles(plan);
    old.countPiles(plan);
    // Largest first, so that each can borrow the arrays of the one before.
    List<Integer> piles =
        IntStream.range(0, AnchorPlan.PILES)
            .filter(it -> fresh.pileRows[it] > 0 && rowsOf(it) > 1)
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
    BitSet odd = (BitSet) fresh.oddRows.clone();
    odd.or(old.oddRows);
    sides.touching(odd).forEach(rest -> new BlockPairs(rest, reader).run(false));
    return true;
  }

  private List<SizePairs> sizePairs() {
    List<SizePairs> pairs = new ArrayList<>();
    SizeBounds bounds = workspace.bounds;
    if (within) {
      pairs.add(
          new SizePairs(fresh.census, fresh.census, Partners.LATER, AnchorPlan.SYMBOLS, bounds));
    }
    if (old.census.sizes.length > 0) {
      SizePairs across =
          new SizePairs(fresh.census, old.census, Partners.ALL, AnchorPlan.SYMBOLS, bounds);
      pairs.addAll(List.of(across.upward(bounds), across.downward(bounds)));
    }
    return pairs;
  }

  private boolean suit(List<SizePairs> pairs) {
    double[] balance = {0};
    for (SizePairs some : pairs) {
      some.forEach(
          (size, partner, shared) ->
              balance[0] += (shared > FEW_COMMON ? 1 : -4) * some.count(size, partner));
    }
    return balance[0] > 0
        && pairs.stream().allMatch(KeyJoin::suffices)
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
    Block newRows = fresh.pile(plan, pile);
    Block oldRows = old.pile(plan, pile);
    // Tests should see several pieces.
    double share = tuning.eager() ? PILE_SHARE : LONE_SHARE;
    int pieces = (int) Math.ceil(2 * Math.max(1, timesTheRoom(pile, share)));
    for (int one = 0; one < pieces; one++) {
      for (int other = 0; other < one; other++) {
        search(plan, pile, load(newRows, one, other, pieces), load(oldRows, one, other, pieces));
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
      Map<Integer, BlockBuffer> ofFresh = place(left, memory);
      Map<Integer, BlockBuffer> ofOld = new LinkedHashMap<>(ofFresh);
      ofOld.replaceAll((pile, room) -> room.behind(fresh.pileChars[pile], fresh.pileRows[pile]));
      fresh.load(plan, ofFresh);
      old.load(plan, ofOld);
      ofOld.forEach(
          (pile, oldRows) -> {
            search(plan, pile, Objects.requireNonNull(ofFresh.get(pile)).rows(), oldRows.rows());
            onDone.accept(pile);
          });
      left.removeAll(ofFresh.keySet());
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

  private void search(AnchorPlan plan, int pile, Rows newRows, Rows oldRows) {
    int longest = Math.max(fresh.longest, old.longest);
    if (AnchorPlan.isLocal(pile)) {
      for (Group group : groupsOf(newRows, oldRows)) {
        new NextRankKeys(
                workspace,
                group,
                (double) group.rows(),
                tuning.localRanks(),
                rank -> AnchorPlan.pileOfLocal(rank) == pile)
            .run(new GroupJoin(workspace, longest, true)::visit);
      }
      return;
    }
    try (PackedRows ofFresh = new PackedRows(newRows, fresh.census, PackedRows.NARROW, workspace);
        PackedRows ofOld = new PackedRows(oldRows, old.census, PackedRows.NARROW, workspace)) {
      for (AnchorKeys keys : plan.keysUnder(pile)) {
        PackedRows probes = keys.pairs.probes.equals(fresh.census) ? ofFresh : ofOld;
        PackedRows held = keys.pairs.held.equals(fresh.census) ? ofFresh : ofOld;
        if (!keys.pairs.isEmpty()) {
          new KeyPass(workspace, keys.under(pile, rowsOf(pile)), probes, held)
              .run((long) (PILE_SHARE * tuning.memoryBytes()), 0);
        }
      }
      for (Group lookAlikes : groupsOf(ofFresh.deferred(), ofOld.deferred())) {
        new GroupJoin(workspace, longest, false).visit(lookAlikes.knowing(common));
      }
    }
  }

  private List<Group> groupsOf(Rows newRows, Rows oldRows) {
    return Stream.of(Group.between(newRows, oldRows), Group.within(newRows))
        .filter(group -> group.pairs() > 0 && (within || !group.self()))
        .toList();
  }

  private long rowsOf(int pile) {
    return (long) fresh.pileRows[pile] + old.pileRows[pile];
  }

  private long charsOf(int pile) {
    return fresh.pileChars[pile] + old.pileChars[pile];
  }
}
