package nearjoin.lab.oracle;

import com.carrotsearch.hppc.LongArrayList;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.PairChecksum;

/**
 * All records, each as the ascending ranks of its tokens. Records are numbered office by office.
 *
 * @param batchStarts the number of each batch's first record, and then the number of records
 * @param keys each record's factor in the checksum
 * @param firstRank tokens of a lower rank have a weight of 0
 */
record Corpus(
    List<Batch> batches,
    int[] batchStarts,
    int[][] tokens,
    int[] offices,
    long[] keys,
    int firstRank,
    int ranks) {

  /** Heavier tokens than this are in no order among themselves; few prefixes reach them. */
  private static final int MAX_WEIGHT = 1 << 22;

  /** The seed keeps it unrelated to the tokeniser's hash, whichever function that is. */
  private static final Hasher64 SECOND_HASH = Hashing.komihash5_0(0x6f7261636c65L);

  private record Part(int office, int[][] tokens, long[] keys) {}

  /** Ranks tokens by the given weight, lightest first. */
  static Corpus read(List<Batch> unsorted, MatchSettings settings, TokenDictionary.Weight weight) {
    List<Batch> batches = unsorted.stream().sorted(Comparator.comparing(Batch::office)).toList();
    List<String> offices = batches.stream().map(Batch::office).distinct().toList();
    var dictionary = new TokenDictionary();
    var classes = new AgreementClasses(settings);
    Part[] parts = new Part[batches.size()];
    Cores.forEach(
        parts.length,
        at -> {
          Batch batch = batches.get(at);
          parts[at] = read(batch, offices.indexOf(batch.office()), settings, classes, dictionary);
        });
    return rank(batches, parts, dictionary.weights(weight));
  }

  int size() {
    return tokens.length;
  }

  int batchOf(int record) {
    int found = Arrays.binarySearch(batchStarts, record);
    int batch = found < 0 ? -found - 2 : found;
    // Empty batches start where the next one does.
    while (batchStarts[batch + 1] == record) {
      batch++;
    }
    return batch;
  }

  private static Part read(
      Batch batch,
      int office,
      MatchSettings settings,
      AgreementClasses classes,
      TokenDictionary dictionary) {
    var tokeniser = new Tokeniser(settings.at(batch.office()).withSame(null));
    ToIntFunction<byte[]> classOf = classes.reader(batch.office());
    List<int[]> tokens = new ArrayList<>();
    var keys = new LongArrayList();
    var table = new TokenTable();
    batch
        .reader()
        .forEach(
            record -> {
              int ownClass = classOf.applyAsInt(record.fields());
              tokens.add(
                  ownClass == AgreementClasses.NONE
                      ? new int[0]
                      : number(tokeniser.tokenise(record.fields()), ownClass, table));
              keys.add(PairChecksum.ofRecord(batch.office(), record.id()));
            });
    int[] numbers = dictionary.merge(table, office);
    tokens.forEach(record -> translate(record, numbers));
    return new Part(office, tokens.toArray(int[][]::new), keys.toArray());
  }

  /**
   * The tokeniser's hash and an unrelated one make a digest of 128 bits. Each class shifts it by
   * another amount, so that classes share no token.
   */
  private static int[] number(TokenSet tokens, int ownClass, TokenTable table) {
    long shift = Hashes.mix(ownClass);
    int[] numbers = new int[tokens.size()];
    for (int at = 0; at < numbers.length; at++) {
      numbers[at] =
          table.add(tokens.hash(at) + shift, SECOND_HASH.hashBytesToLong(tokens.utf8(at)), 0, 1);
    }
    return numbers;
  }

  private static void translate(int[] record, int[] replacements) {
    for (int at = 0; at < record.length; at++) {
      record[at] = replacements[record[at]];
    }
  }

  private static Corpus rank(List<Batch> batches, Part[] parts, int[] weights) {
    int weightless = (int) Arrays.stream(weights).parallel().filter(weight -> weight == 0).count();
    int[] ranks = replaceWithRanks(weights);
    int[] starts = new int[parts.length + 1];
    for (int at = 0; at < parts.length; at++) {
      starts[at + 1] = Math.addExact(starts[at], parts[at].keys().length);
    }
    int size = starts[parts.length];
    var corpus =
        new Corpus(
            batches,
            starts,
            new int[size][],
            new int[size],
            new long[size],
            weightless,
            ranks.length);
    Cores.forEach(parts.length, at -> corpus.place(parts[at], starts[at], ranks));
    return corpus;
  }

  /** A counting sort. */
  private static int[] replaceWithRanks(int[] weights) {
    int heaviest = Math.min(MAX_WEIGHT, IntStream.of(weights).parallel().max().orElse(0));
    int[] next = new int[heaviest + 2];
    for (int weight : weights) {
      next[Math.min(weight, heaviest) + 1]++;
    }
    Arrays.parallelPrefix(next, Integer::sum);
    for (int token = 0; token < weights.length; token++) {
      weights[token] = next[Math.min(weights[token], heaviest)]++;
    }
    return weights;
  }

  private void place(Part part, int start, int[] rankOf) {
    for (int i = 0; i < part.keys().length; i++) {
      int[] record = part.tokens()[i];
      translate(record, rankOf);
      Arrays.sort(record);
      tokens[start + i] = record;
      offices[start + i] = part.office();
      keys[start + i] = part.keys()[i];
    }
  }
}
