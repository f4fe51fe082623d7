package nearjoin.entities;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.StoredIds;

/**
 * Since cluster version 5. The records of which a run cannot tell whom they match. An entity with
 * one of them keeps all its records, but for those that are deleted or judged distinct.
 *
 * @param deleted the records of those entities that the run's offices no longer have
 */
public record Undecided(List<Unread> records, List<RecordName> deleted) {
  /** A record that has lost a column which a rule reads. */
  public record Unread(RecordName name, String column) {
    static Unread read(ByteReader in) {
      return new Unread(readName(in), in.text());
    }

    void write(ByteWriter out) {
      writeName(name, out).text(column);
    }
  }

  static Undecided read(ByteReader in) {
    return new Undecided(in.list(() -> Unread.read(in)), in.list(() -> readName(in)));
  }

  void write(ByteWriter out) {
    out.list(records, it -> it.write(out)).list(deleted, it -> writeName(it, out));
  }

  /** The records whose entities may differ from those of a table. */
  Stream<RecordName> changedSince(EntityTable before) {
    Set<Unread> still = Set.copyOf(records);
    return Stream.concat(
        before.manifest().unread().stream().filter(it -> !still.contains(it)).map(Unread::name),
        deleted.stream());
  }

  /** For any batch of a table, the names that stay together in each of its entities. */
  Function<Batch, List<int[]>> tiesIn(EntityTable before) {
    Set<Long> entities =
        records.stream()
            .flatMap(it -> before.of(it.name()).stream())
            .map(Entity::number)
            .collect(Collectors.toSet());
    Set<RecordName> gone = Set.copyOf(deleted);
    return batch -> {
      Batch.Groups formers = batch.formers();
      List<int[]> ties = new ArrayList<>();
      for (int former = 0; former < formers.count() && !entities.isEmpty(); former++) {
        if (entities.contains(
            new Entity(before, formers.place(former), formers.own(former)).number())) {
          ties.add(
              Arrays.stream(formers.names(former))
                  // An erased record has no id.
                  .filter(it -> batch.names().storedId(it).length > 0)
                  .filter(it -> !gone.contains(batch.sources().name(batch.names(), it)))
                  .toArray());
        }
      }
      return ties;
    };
  }

  private static RecordName readName(ByteReader in) {
    return new RecordName(in.text(), StoredIds.text(in.bytes()));
  }

  private static ByteWriter writeName(RecordName name, ByteWriter out) {
    return out.text(name.office()).bytes(StoredIds.of(name.id()));
  }
}
