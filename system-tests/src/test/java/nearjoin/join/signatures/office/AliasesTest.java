package nearjoin.join.signatures.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.runtime.LoneNode;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.simulation.InMemoryIfRoomy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AliasesTest {
  private static final int A_NIGHT = 100_000;
  private static final long RECORDS = 20L * A_NIGHT;

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @Test
  void twoMillionAliasesFitASmallHeap() throws Exception {
    SmallHeap.run(40, getClass(), "rewriteNightly", folder);
  }

  @Test
  void aReloadIsComparedInASmallHeap() throws Exception {
    SmallHeap.run(40, getClass(), "reload", folder);
  }

  @Test
  void theOneFileOfAnOlderReleaseIsReadAndDivided() {
    ManifestFolder files = filesIn(folder);
    ByteWriter old = new ByteWriter().ascending(new long[] {10, 11, 12});
    LongStream.of(1, 2, 1, 3, 0, 0).forEach(old::number);
    ByteWriter manifest = new ByteWriter();
    files.put(old.toBytes()).write(manifest);
    Aliases aliases = Aliases.readUndivided(new ByteReader(manifest.toBytes()));
    long[] names = {1, 2, 3};
    assertThat(aliases.newestOf(names, files)).containsExactly(12, 11, 3);

    aliases = aliases.after(4, new long[] {11}, new long[] {20}, new long[] {2}, files);

    assertThat(aliases.withoutDeadBy(3, files).versionsOf(names, files))
        .containsExactly(1, 2, 3, 11, 12, 20);
    assertThat(aliases.withoutDeadBy(4, files).versionsOf(names, files))
        .containsExactly(1, 2, 3, 12, 20);
  }

  static void rewriteNightly(Path folder) {
    ManifestFolder files = filesIn(folder);
    Aliases aliases = Aliases.NONE;
    for (long run = 1; run <= RECORDS / A_NIGHT; run++) {
      long[] names = LongStream.rangeClosed((run - 1) * A_NIGHT + 1, run * A_NIGHT).toArray();
      long[] sequences = LongStream.of(names).map(name -> RECORDS + name).toArray();
      aliases = aliases.after(run, names, sequences, names, files).withoutDeadBy(run, files);
    }
    Aliases.Cursor cursor = aliases.cursor(files);
    assertThat(LongStream.rangeClosed(1, RECORDS).allMatch(it -> cursor.nameOf(RECORDS + it) == it))
        .isTrue();
  }

  /** In the reverse order, and with every thousandth record changed. */
  static void reload(Path folder) {
    long records = 600_000;
    LongFunction<Version> versionAt =
        sequence -> {
          long id = sequence <= records ? sequence : 2 * records + 1 - sequence;
          String word = sequence > records && id % 1000 == 0 ? "new" : "old";
          return new Version(sequence, "r" + id, ("{\"text\":\"" + word + "\"}").getBytes(UTF_8));
        };
    Snapshot store =
        new Snapshot() {
          @Override
          public void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> to) {
            LongStream.rangeClosed(sequence + 1, 2 * records)
                .filter(wanted)
                .mapToObj(versionAt)
                .forEach(to);
          }

          @Override
          public void read(long[] sequences, Consumer<Version> to) {
            LongStream.of(sequences).mapToObj(versionAt).forEach(to);
          }

          @Override
          public long[] diedAfter(long sequence) {
            return LongStream.rangeClosed(1, sequence).toArray();
          }

          @Override
          public Optional<Version> get(String id) {
            throw new UnsupportedOperationException();
          }
        };
    ManifestFolder files = filesIn(folder);
    Lineage first =
        Lineage.begin(0, 0, new LoggedCutoff(1, new Position(0, records, 0, records, 0)), files);

    Lineage next =
        new Rewrites(_ -> store, MatchSettings.DEFAULT, files)
            .advance(first, new LoggedCutoff(2, new Position(0, 2 * records, 0, records, 0)));

    assertThat(Lineage.deaths(next.entries().getLast(), files).names())
        .isEqualTo(LongStream.rangeClosed(1, records / 1000).map(it -> 1000 * it).toArray());
    Aliases.Cursor cursor = next.aliases().cursor(files);
    assertThat(
            LongStream.rangeClosed(1, records)
                .filter(id -> cursor.nameOf(2 * records + 1 - id) == id)
                .count())
        .isEqualTo(records - records / 1000);
  }

  private static ManifestFolder filesIn(Path folder) {
    return new ManifestFolder(LoneNode.in(folder), folder);
  }
}
