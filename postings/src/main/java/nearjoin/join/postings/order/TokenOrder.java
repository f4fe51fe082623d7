package nearjoin.join.postings.order;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;

/**
 * Orders tokens, and gives each its shard, its {@link Keys key} within the shard and its sketch
 * bucket.
 *
 * <p>A token's <em>precedence</em> is one of the {@link Tiers}, above the token's hash. Shard, key
 * and bucket all follow from the precedence, so two tokens that tie are alike in every message, and
 * either may go first.
 */
public final class TokenOrder {

  private static final long IDENTITY_MASK = (1L << Layout.FULL_HASH_BITS) - 1;

  private final byte[] bytes;
  private final long digest;
  private final MatchSettings settings;
  private final Layout layout;
  private final Bounds bounds;
  private final Keys keys;
  private final Stems stems;

  public TokenOrder(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    this.bytes = bytes;
    this.digest = Hashes.digest(bytes);
    this.settings = SettingsCode.read(in);
    this.layout = Layout.read(in);
    this.bounds = new Bounds(settings.threshold());
    List<FrequencyTable> tables =
        Stream.generate(() -> FrequencyTable.read(in)).limit(layout.shards()).toList();
    this.keys = new Keys(layout, tables);
    this.stems = new Stems(layout, tables);
  }

  public static TokenOrder of(MatchSettings settings, Layout layout, List<FrequencyTable> tables) {
    ByteWriter out = SettingsCode.write(new ByteWriter(), settings);
    layout.write(out);
    tables.forEach(table -> table.write(out));
    return new TokenOrder(out.toBytes());
  }

  /** Offices that order tokens differently would lose pairs unseen, so they must not talk. */
  public void requireDigest(long expected) {
    if (digest != expected) {
      throw new NearjoinException(
          ErrorCode.ORDER_MISMATCH,
          "The run uses token order %016x, but this node holds %016x.".formatted(expected, digest));
    }
  }

  /**
   * The precedences of a record's tokens: its prefix, ascending, and then the others in any order.
   */
  public long[] precedences(TokenSet tokens) {
    int[] tiers = new int[tokens.size()];
    for (int i = 0; i < tiers.length; i++) {
      tiers[i] = layout.slotOf(tokens.hash(i));
    }
    keys.lookUpTiers(tiers);
    long[] precedences = new long[tiers.length];
    for (int i = 0; i < precedences.length; i++) {
      precedences[i] =
          tiers[i] == ListedSlots.NONE
              ? unlistedPrecedence(tokens, i)
              : precedence(tiers[i], tokens.hash(i));
    }
    sortLowest(precedences, bounds.prefixLength(precedences.length));
    return precedences;
  }

  public int shard(long precedence) {
    return layout.slot(Layout.place(precedence & IDENTITY_MASK)) / layout.slotsPerShard();
  }

  public int key(long precedence) {
    return keys.key(
        (int) (precedence >>> Layout.FULL_HASH_BITS), Layout.place(precedence & IDENTITY_MASK));
  }

  public static byte bucket(long precedence) {
    return (byte) (precedence & (Sketch.BUCKETS - 1));
  }

  public int keyLimit(int shard) {
    return keys.limit(shard);
  }

  /** The tier of a key. Both ends know it, so it is a free context for the codes. */
  public int tier(int shard, int key) {
    return keys.tier(shard, key);
  }

  public byte[] bytes() {
    return bytes;
  }

  public long digest() {
    return digest;
  }

  public MatchSettings settings() {
    return settings;
  }

  public Bounds bounds() {
    return bounds;
  }

  public int shards() {
    return layout.shards();
  }

  private long unlistedPrecedence(TokenSet tokens, int index) {
    return Tiers.isIdentifier(tokens, index)
        ? precedence(Tiers.IDENTIFIER, stems.sharedHash(tokens, index))
        : precedence(Tiers.RARE, tokens.hash(index));
  }

  private long precedence(long tier, long hash) {
    return tier << Layout.FULL_HASH_BITS | layout.identity(hash);
  }

  /**
   * Sorts only the tiers that reach into the first {@code count} places: about a quarter of all.
   */
  private static void sortLowest(long[] precedences, int count) {
    int[] inTier = new int[Tiers.LAST + 1];
    for (long precedence : precedences) {
      inTier[(int) (precedence >>> Layout.FULL_HASH_BITS)]++;
    }
    long tiers = 0;
    for (int taken = 0; taken < count; tiers++) {
      taken += inTier[(int) tiers];
    }
    long limit = tiers << Layout.FULL_HASH_BITS;
    int below = 0;
    for (int i = 0; i < precedences.length; i++) {
      // Always a swap and never a branch, which would be guessed wrong for every fourth token.
      long precedence = precedences[i];
      precedences[i] = precedences[below];
      precedences[below] = precedence;
      below += (int) ((precedence - limit) >>> (Long.SIZE - 1));
    }
    Arrays.sort(precedences, 0, below);
  }
}
