package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.DoubleArrayList;
import java.util.Comparator;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.TokenSet;

/**
 * Gives each token a coarse rank. Ranks lie in three areas, in this order:
 *
 * <ol>
 *   <li><em>Local</em>: {@link Stems} and listed local words, by hash. The area is wide and each
 *       office uses a few ranks of it, so these tokens tell offices apart for hardly a bit.
 *   <li><em>Hashed</em>: all other unlisted tokens.
 *   <li><em>Listed</em>: the common tokens, rarest first.
 * </ol>
 *
 * <p>Beyond the local area, an average record has one token in {@code resolution} ranks.
 *
 * <p>An amendment gives some {@link MovedWords} the ranks of common tokens. So it changes nothing
 * that an owner uses: not the ranks that exist, the codes, the lengths or the cuts.
 */
public final class RankOrder {
  static final int MOST_LOCAL_BITS = 14;
  static final int MOST_HASHED_RANKS = 1 << 13;
  static final int MOST_RESOLUTION = 256;

  /** Moving a token that more of the records have would cost a good part of a night. */
  private static final double MOST_MOVABLE_SHARE = 1.0 / 256;

  private final Stems stems;
  private final ListedTokens listed;
  private final int localBits;
  private final int hashedRanks;
  private final int resolution;
  private final char[] rankByEntry;

  /** The first rank with a token that is too common to be moved. */
  private final int firstCommonRank;

  /** For each rank of the listed area, the tokens that an average record has there. */
  private final DoubleArrayList listedRates = new DoubleArrayList();

  RankOrder(Stems stems, ListedTokens listed, int localBits, int hashedRanks, int resolution) {
    this.stems = stems;
    this.listed = listed;
    this.localBits = localBits;
    this.hashedRanks = hashedRanks;
    this.resolution = resolution;
    rankByEntry = new char[listed.count()];
    IntStream.range(0, listed.count())
        .boxed()
        .sorted(Comparator.comparingInt(listed::level).reversed())
        .forEach(entry -> rankByEntry[entry] = (char) place(entry));
    firstCommonRank =
        IntStream.range(0, listed.count())
            .filter(entry -> listed.level(entry) != ListedTokens.LOCAL)
            .filter(entry -> ListedTokens.shareOfRecords(listed.level(entry)) > MOST_MOVABLE_SHARE)
            .map(entry -> rankByEntry[entry])
            .min()
            .orElse(ranks());
  }

  private int place(int entry) {
    if (listed.level(entry) == ListedTokens.LOCAL) {
      return (int) Hashes.mix(entry) & (localRanks() - 1);
    }
    double rate = ListedTokens.shareOfRecords(listed.level(entry));
    int last = listedRates.size() - 1;
    if (last >= 0 && (listedRates.get(last) + rate / 2) * resolution <= 1) {
      listedRates.set(last, listedRates.get(last) + rate);
    } else {
      listedRates.add(rate);
    }
    return ranks() - 1;
  }

  /** The ranks below this are the local area. */
  public int localRanks() {
    return 1 << localBits;
  }

  public int firstListedRank() {
    return localRanks() + hashedRanks;
  }

  public int ranks() {
    return firstListedRank() + listedRates.size();
  }

  /** The tokens that an average record has at a rank beyond the local area. */
  public double rate(int rank) {
    return rank < firstListedRank() ? 1.0 / resolution : listedRates.get(rank - firstListedRank());
  }

  /** Never a local token, which no stranger has, nor any in an order without common ones. */
  boolean isMovable(int rank) {
    return rank >= localRanks() && rank < firstCommonRank && firstCommonRank < ranks();
  }

  /** One in the later half of the common ranks, which few signatures reach. */
  int movedRank(int word) {
    return ranks() - 1 - word % Math.ceilDiv(ranks() - firstCommonRank, 2);
  }

  int resolution() {
    return resolution;
  }

  ListedTokens listed() {
    return listed;
  }

  /** The {@code entry} is the token's in {@link #listed}. */
  int rank(TokenSet tokens, int index, int entry) {
    if (entry != ListedTokens.UNLISTED) {
      return rankByEntry[entry];
    }
    if (!stems.isEmpty()) {
      int shape = Stems.shape(tokens, index);
      int window = stems.window(shape);
      if (window != Stems.NO_WINDOW) {
        return (int) Stems.hash(tokens, index, shape, window) & (localRanks() - 1);
      }
    }
    return localRanks() + (int) (((tokens.hash(index) & 0xffffff) * hashedRanks) >>> 24);
  }

  void write(ByteWriter out) {
    stems.write(out);
    listed.write(out);
    out.number(localBits).number(hashedRanks - 1).number(resolution - 1);
  }

  static RankOrder read(ByteReader in) {
    return new RankOrder(
        Stems.read(in),
        ListedTokens.read(in),
        in.below(MOST_LOCAL_BITS + 1),
        in.below(MOST_HASHED_RANKS) + 1,
        in.below(MOST_RESOLUTION) + 1);
  }
}
