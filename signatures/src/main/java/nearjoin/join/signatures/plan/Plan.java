package nearjoin.join.signatures.plan;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.MatchSettingsCodec;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/**
 * The order of tokens, the cells and their proposed owners. Immutable. It names no office but the
 * owners, so one that joins later can use it.
 *
 * <p>Its bytes are the settings behind a mark of the protocol's version, the number of records, the
 * {@link RankOrder}, the margin of the {@link LengthRule} and the {@link Cells}.
 */
public final class Plan {
  /**
   * A few more ranks from both ends cost a sixth of a verification, so at first any candidate makes
   * a crowd. Later steps cost more, and their candidates are mostly matches. After the last, a
   * crowd becomes a block, which costs a member about as much as a dozen pairs.
   */
  private static final int[] CROWD_LIMITS = {1, 2, 3, 12};

  /** A short record's next steps cost fewer bytes than the power sums that they spare. */
  private static final int[] SHORT_RECORDS_CROWD_LIMITS = {1, 1, 2, 20};

  /** For fewer, a further step is not worth its round of messages, nor the wait for an office. */
  private static final int MANY_SIGNATURES = 5000;

  /** Change this with anything that moves a token's rank, a record's cells or a batch's bits. */
  private static final MatchSettingsCodec SETTINGS = new MatchSettingsCodec("signatures-2");

  private final MatchSettings settings;
  private final long records;
  private final RankOrder order;
  private final LengthRule lengths;
  private final FineRanks fineRanks;
  private final Cells cells;
  private final byte[] bytes;
  private final long digest;

  Plan(MatchSettings settings, long records, RankOrder order, int margin, Cells cells) {
    this.settings = settings.withColumns(null);
    this.records = records;
    this.order = order;
    this.cells = cells;
    lengths = new LengthRule(settings.threshold(), order, margin);
    fineRanks = new FineRanks(order);
    ByteWriter out = SETTINGS.write(new ByteWriter(), this.settings).number(records);
    order.write(out);
    cells.write(out.number(margin));
    bytes = out.toBytes();
    digest =
        Hashes.digest(
            new ByteWriter().text(Tokeniser.version(settings.revision())).raw(bytes).toBytes());
  }

  private Plan(Plan shared, ColumnMap map) {
    settings = shared.settings.through(map);
    records = shared.records;
    order = shared.order;
    lengths = shared.lengths;
    fineRanks = shared.fineRanks;
    cells = shared.cells;
    bytes = shared.bytes;
    digest = shared.digest;
  }

  /**
   * The same plan, with settings that read an office's records through its map, if it needs one.
   */
  public Plan through(@Nullable ColumnMap map) {
    return map == null ? this : new Plan(this, map);
  }

  public byte[] encode() {
    return bytes.clone();
  }

  public static Plan decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    MatchSettings settings = SETTINGS.read(in);
    long records = in.number();
    RankOrder order = RankOrder.read(in);
    int margin = in.below(LengthRule.MOST_MARGIN);
    return new Plan(settings, records, order, margin, Cells.read(in, order.listed().count()));
  }

  /** Nodes whose plans differ would lose pairs unseen, so they compare this first. */
  public long digest() {
    return digest;
  }

  public MatchSettings settings() {
    return settings;
  }

  /** How many there were when the plan was learnt. For a rule, about how many it covered. */
  public long records() {
    return records;
  }

  /** From 1 to 64. */
  public int cells() {
    return cells.owners().size();
  }

  /** The share of all records that the cell should get. Some records go to several cells. */
  public double share(int cell) {
    return cells.shares().get(cell);
  }

  /** To how many cells a record goes, on average. */
  public double copiesOfARecord() {
    return cells.shares().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** The proposed owner. No office is proposed for two cells. */
  public String owner(int cell) {
    return cells.owners().get(cell);
  }

  /** Each cell's proposed owner, out of the candidates from which the plan was learnt. */
  public List<OwnerCapacity> ownersAmong(List<OwnerCapacity> candidates) {
    return cells.owners().stream()
        .map(
            owner ->
                candidates.stream()
                    .filter(it -> it.office().equals(owner))
                    .findFirst()
                    .orElseThrow())
        .toList();
  }

  /**
   * Step 0 is the signature. For crowds, later ones are longer, and the last is whole and finer.
   */
  public int steps() {
    return LengthRule.STEPS;
  }

  /** The number of candidates that makes a signature of this step crowded, in a large join. */
  public int crowdLimit(int step) {
    return (lengths.showsMostByStepTwo() ? SHORT_RECORDS_CROWD_LIMITS : CROWD_LIMITS)[step];
  }

  /** The same, in a join of so many new signatures. */
  public int crowdLimit(int step, long signatures) {
    return signatures < MANY_SIGNATURES ? CROWD_LIMITS[step] : crowdLimit(step);
  }

  /** Under the plan's own order, with no amendment. */
  public Signer signer() {
    return signer(MovedWords.NONE);
  }

  public Signer signer(MovedWords moved) {
    return new Signer(this, moved);
  }

  public RankOrder order() {
    return order;
  }

  public LengthRule lengths() {
    return lengths;
  }

  public FineRanks fineRanks() {
    return fineRanks;
  }

  CutTree tree() {
    return cells.tree();
  }
}
