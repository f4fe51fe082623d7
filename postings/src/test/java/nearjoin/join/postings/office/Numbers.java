package nearjoin.join.postings.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;

/** Records of numbers, no two alike. */
record Numbers(int records, int tokens) implements Snapshot {
  @Override
  public void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> consumer) {
    for (long record = 1; record <= records; record++) {
      String fields =
          LongStream.range(record * tokens, (record + 1) * tokens)
              .mapToObj(Long::toString)
              .collect(Collectors.joining(" ", "{\"text\":\"", "\"}"));
      consumer.accept(new Version(record, "id", fields.getBytes(UTF_8)));
    }
  }

  @Override
  public void read(long[] sequences, Consumer<Version> consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long[] diedAfter(long sequence) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<Version> get(String id) {
    throw new UnsupportedOperationException();
  }
}
