package nearjoin.join.postings.filters;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.Sample;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/**
 * The prefixes of generated records in 600 offices, under the order that the registry would have.
 */
final class Prefixes {
  static final int OFFICES = 600;
  static final int SHARDS = 150;
  static final int UNLISTED = -1;

  /** What {@link Layout#plan} gives for 2.4 billion records. */
  private static final Layout LAYOUT =
      new Layout(SHARDS, (1 << 20) / SHARDS, 143, Layout.FULL_HASH_BITS);

  private static final int SAMPLED_IN_AN_OFFICE = 4_000_000 / LAYOUT.sampleEvery();
  private static final int KEYS_PER_SHARD = 2 * LAYOUT.listedPerShard();
  static final int TOKENS = SHARDS * KEYS_PER_SHARD;

  private static final int BUCKET_BITS = 7;
  private static final int LOCAL_TIER = 1;

  interface Visitor {
    void visit(int token, int office, int record, Posting posting);
  }

  /** Each prefix token is a number above its bucket. */
  private static final class Office {
    final int[] sizes;
    final long[] lows;
    final long[] highs;
    int[] tokens = {};

    Office(int records) {
      sizes = new int[records];
      lows = new long[records];
      highs = new long[records];
    }
  }

  /** By listed token: its precedence, and the field in which it was first seen. */
  final long[] precedences = new long[TOKENS];

  final String[] fields = new String[TOKENS];
  private final Office[] offices;

  Prefixes(Profile profile, int records, long seed) {
    Workload workload =
        new Workload(WorkloadSpec.of(records, OFFICES, profile, seed).withEqualOffices(true));
    TokenOrder order = order(workload);
    offices =
        IntStream.range(0, OFFICES)
            .parallel()
            .mapToObj(office -> index(workload, office, order))
            .toArray(Office[]::new);
  }

  /** How many postings each listed token has in an office. */
  int[] counts(int office) {
    int[] counts = new int[TOKENS];
    for (int token : offices[office].tokens) {
      if (token >> BUCKET_BITS != UNLISTED) {
        counts[token >> BUCKET_BITS]++;
      }
    }
    return counts;
  }

  /** The postings of the wanted tokens. */
  void forEach(boolean[] wanted, Bounds bounds, Visitor visitor) {
    for (int office = 0; office < OFFICES; office++) {
      Office from = offices[office];
      for (int record = 0, at = 0; record < from.sizes.length; record++) {
        int size = from.sizes[record];
        Sketch tail = new Sketch(from.lows[record], from.highs[record]);
        for (int position = 0; position < bounds.prefixLength(size); position++, at++) {
          tail = without(tail, from.tokens[at]);
          int token = from.tokens[at] >> BUCKET_BITS;
          if (token != UNLISTED && wanted[token]) {
            Posting posting = new Posting(bounds.lead(size, position), size, tail);
            visitor.visit(token, office, record, posting);
          }
        }
      }
    }
  }

  /** The postings of an unlisted word, were it added to an office's first records. */
  List<Posting> ofNewWord(int office, int records, Bounds bounds) {
    Office from = offices[office];
    List<Posting> postings = new ArrayList<>();
    for (int record = 0, start = 0; record < records; record++) {
      int size = from.sizes[record];
      int end = start + bounds.prefixLength(size);
      Sketch tail = new Sketch(from.lows[record], from.highs[record]);
      int at = start;
      for (; at < end && !isCommon(from.tokens[at] >> BUCKET_BITS); at++) {
        tail = without(tail, from.tokens[at]);
      }
      postings.add(new Posting(bounds.lead(size + 1, at - start), size + 1, tail));
      start = end;
    }
    return postings;
  }

  boolean isLocal(int token) {
    return precedences[token] >>> Layout.FULL_HASH_BITS == LOCAL_TIER;
  }

  private boolean isCommon(int token) {
    return token != UNLISTED && !isLocal(token);
  }

  private static Sketch without(Sketch sketch, int prefixToken) {
    Sketch flipped = Sketch.ofToken(prefixToken & (Sketch.BUCKETS - 1));
    return new Sketch(sketch.low() ^ flipped.low(), sketch.high() ^ flipped.high());
  }

  private static TokenOrder order(Workload workload) {
    List<byte[][]> samples =
        IntStream.range(0, OFFICES).parallel().mapToObj(o -> sample(workload, o)).toList();
    List<FrequencyTable> tables =
        IntStream.range(0, SHARDS)
            .parallel()
            .mapToObj(s -> FrequencyTable.count(LAYOUT, samples.stream().map(o -> o[s]).toList()))
            .toList();
    return TokenOrder.of(MatchSettings.DEFAULT, LAYOUT, tables);
  }

  private static byte[][] sample(Workload workload, int office) {
    Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    Sample sample = new Sample(LAYOUT);
    Stream<SyntheticRecord> records = workload.live(office, 0).limit(SAMPLED_IN_AN_OFFICE);
    records.forEach(record -> sample.add(tokeniser.tokenise(record.fieldsJson())));
    return sample.byShard();
  }

  private Office index(Workload workload, int number, TokenOrder order) {
    Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    Office office = new Office((int) workload.spec().records() / OFFICES);
    IntArrayList tokens = new IntArrayList();
    for (int index = 0; index < office.sizes.length; index++) {
      SyntheticRecord record = workload.record(number, index, 0);
      long[] ordered = order.precedences(tokeniser.tokenise(record.fieldsJson()));
      byte[] buckets = new byte[ordered.length];
      for (int i = 0; i < buckets.length; i++) {
        buckets[i] = TokenOrder.bucket(ordered[i]);
      }
      for (int i = 0; i < order.bounds().prefixLength(ordered.length); i++) {
        int token = listedToken(ordered[i], order);
        if (token != UNLISTED && fields[token] == null) {
          precedences[token] = ordered[i];
          fields[token] = fieldOf(ordered[i], record, tokeniser, order);
        }
        tokens.add(token << BUCKET_BITS | buckets[i]);
      }
      Sketch sketch = Sketch.of(buckets);
      office.sizes[index] = ordered.length;
      office.lows[index] = sketch.low();
      office.highs[index] = sketch.high();
    }
    office.tokens = tokens.toArray();
    return office;
  }

  /** Tiers 0 and 2 are the unlisted identifiers and words. */
  private static int listedToken(long precedence, TokenOrder order) {
    long tier = precedence >>> Layout.FULL_HASH_BITS;
    return tier == 0 || tier == 2
        ? UNLISTED
        : order.shard(precedence) * KEYS_PER_SHARD + order.key(precedence);
  }

  private static String fieldOf(
      long precedence, SyntheticRecord record, Tokeniser tokeniser, TokenOrder order) {
    for (SyntheticRecord.Field field : record.fields()) {
      TokenSet tokens = tokeniser.tokenise(new SyntheticRecord("", List.of(field)).fieldsJson());
      for (long candidate : order.precedences(tokens)) {
        if (candidate == precedence) {
          return field.name();
        }
      }
    }
    throw new IllegalStateException("No field has a token of the record.");
  }
}
