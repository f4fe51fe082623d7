package nearjoin.audit;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The sampled records, as every office gets them: with no id, office or text.
 *
 * @param tokens the distinct hashes, the most used first, so that a record's gaps are small
 * @param records each as ascending places in {@code tokens}
 */
public record Probes(long[] tokens, List<long[]> records) {
  public static Probes of(List<long[]> hashedRecords) {
    var uses = new LongIntHashMap();
    hashedRecords.stream().flatMapToLong(Arrays::stream).forEach(hash -> uses.addTo(hash, 1));
    long[] tokens =
        hashedRecords.stream()
            .flatMapToLong(Arrays::stream)
            .distinct()
            .boxed()
            .sorted(Comparator.comparingInt(hash -> -uses.get(hash)))
            .mapToLong(Long::longValue)
            .toArray();
    LongIntHashMap places = placesOf(tokens);
    return new Probes(
        tokens,
        hashedRecords.stream()
            .map(record -> Arrays.stream(record).map(places::get).sorted().distinct().toArray())
            .toList());
  }

  static LongIntHashMap placesOf(long[] tokens) {
    var places = new LongIntHashMap(tokens.length);
    for (int place = 0; place < tokens.length; place++) {
      places.put(tokens[place], place);
    }
    return places;
  }

  public ByteWriter write(ByteWriter out) {
    out.number(tokens.length);
    Arrays.stream(tokens).forEach(hash -> out.fixed(hash, Scope.HASH_BYTES));
    return out.list(records, out::ascending);
  }

  static Probes read(ByteReader in) {
    long[] tokens = LongStream.range(0, in.count()).map(_ -> in.fixed(Scope.HASH_BYTES)).toArray();
    return new Probes(tokens, in.list(in::ascending));
  }
}
