package nearjoin.records.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;

/** What a store must hold, kept as a plain list of its writes and replayed for every question. */
final class StoreModel {
  private record Row(long sequence, String id, String fields) {
    static Row of(Version version) {
      return new Row(version.sequence(), version.id(), new String(version.fields(), UTF_8));
    }
  }

  private final List<Row> writes = new ArrayList<>();

  long sequence() {
    return writes.size();
  }

  /** An absent id's deletion is a write too. */
  List<Receipt> apply(List<Change> changes) {
    Map<String, Row> live = liveAt(sequence());
    List<Receipt> receipts = new ArrayList<>();
    for (Change change : changes) {
      Row row = Row.of(new Version(sequence() + 1, change.id(), change.fields()));
      Row old = live.get(row.id());
      if (old == null && change.isDelete()) {
        writes.add(row);
        receipts.add(new Receipt(sequence(), false));
      } else if (row.fields().equals(old == null ? "" : old.fields())) {
        receipts.add(new Receipt(old == null ? sequence() : old.sequence(), false));
      } else {
        writes.add(row);
        replay(row, live);
        receipts.add(new Receipt(sequence(), true));
      }
    }
    return receipts;
  }

  /** Forgets the later writes, as a crash may do with those that were not acknowledged. */
  void keepUpTo(long sequence) {
    writes.subList((int) sequence, writes.size()).clear();
  }

  void assertShows(RecordStore store, Position cutoff, Position base, Random random) {
    Snapshot snapshot = store.at(cutoff);
    List<Row> live = List.copyOf(liveAt(cutoff.sequence()).values());
    assertThat(cutoff.records()).isEqualTo(live.size());
    assertThat(cutoff.dataBytes()).isEqualTo(live.stream().mapToLong(StoreModel::valueBytes).sum());

    List<Row> seen = new ArrayList<>();
    long after = random.nextLong(cutoff.sequence() + 1);
    snapshot.scanAfter(after, sequence -> sequence % 3 > 0, version -> seen.add(Row.of(version)));
    assertThat(seen)
        .isEqualTo(
            live.stream().filter(row -> row.sequence() > after && row.sequence() % 3 > 0).toList());

    seen.clear();
    long[] all = LongStream.rangeClosed(0, sequence() + 1).toArray();
    snapshot.read(all, version -> seen.add(Row.of(version)));
    assertThat(seen).isEqualTo(live);

    List<Row> died = new ArrayList<>(liveAt(base.sequence()).values());
    died.removeAll(live);
    assertThat(Arrays.stream(snapshot.diedAfter(base.sequence())).boxed().toList())
        .isEqualTo(died.stream().map(Row::sequence).toList());
  }

  void assertGets(RecordStore store, String id) {
    assertThat(store.get(id).map(Row::of).orElse(null)).isEqualTo(liveAt(sequence()).get(id));
  }

  private Map<String, Row> liveAt(long sequence) {
    Map<String, Row> live = new LinkedHashMap<>();
    writes.subList(0, (int) sequence).forEach(row -> replay(row, live));
    return live;
  }

  private static void replay(Row row, Map<String, Row> live) {
    live.remove(row.id());
    if (!row.fields().isEmpty()) {
      live.put(row.id(), row);
    }
  }

  private static int valueBytes(Row row) {
    return row.fields().getBytes(UTF_8).length - StoreFixture.fields("").length;
  }
}
