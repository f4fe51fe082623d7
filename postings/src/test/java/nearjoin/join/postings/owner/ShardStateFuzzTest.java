package nearjoin.join.postings.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.scratch.MappedFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an owner keeps of a shard decodes or is refused, within a cap on memory and time. */
class ShardStateFuzzTest {
  private static final int OFFICES = 3;
  private static final int POSTINGS = 40;
  private static final int WIDTH = 8;

  @TempDir Path folder;

  @Test
  void aMangledListNamesNoOfficeTwice() {
    ByteWriter out = new ByteWriter();
    ListCode.write(out, 0, list(7, 2));
    TokenList list = new TokenList(OFFICES);
    Fuzz.DEFAULT.check(
        out.toBytes(),
        bytes -> {
          ByteReader in = new ByteReader(bytes);
          ListCode.read(in, in.smallNumber(), OFFICES, list);
          assertThat(IntStream.range(0, list.size()).map(i -> list.entry(i).office).toArray())
              .isSorted()
              .doesNotHaveDuplicates();
        });
  }

  @Test
  void mangledShedRanksNeverTakeMoreThanAnOfficeHas() {
    Ranks ranks = new Ranks();
    IntStream.range(0, 5 * POSTINGS).filter(rank -> rank % 7 < 3).forEach(ranks::add);
    Fuzz.DEFAULT.check(
        ranks.finish(),
        bytes -> {
          DeletedRanks shed = new DeletedRanks(List.of(new byte[0], bytes, new byte[0]));
          for (int key = 0; key < 5; key++) {
            TokenList list = list(key, 0);
            shed.removeFrom(list);
            assertThat(list.entry(1).count).isBetween(1, POSTINGS);
          }
        });
  }

  @Test
  void aMangledDraftNeverGivesOtherLists() throws IOException {
    ShardSpillFile spill = new ShardSpillFile(folder.resolve("draft"), OFFICES);
    try (ShardSpillFile.Writer out = new ShardSpillFile.Writer(spill)) {
      int[] nextRank = new int[OFFICES];
      for (int key = 0; key < 12; key++) {
        TokenList list = list(key * key, key % 3);
        list.assignRanks(nextRank);
        out.write(list);
      }
      out.finish();
    }
    List<String> intact = read(spill);
    assertThat(intact).hasSize(12);
    Fuzz.ON_DISK.check(
        Files.readAllBytes(spill.path()),
        bytes -> {
          Files.write(spill.path(), bytes);
          assertThat(read(spill)).isEqualTo(intact);
        });
  }

  @Test
  void aMangledWideTableNeverGivesAnotherSketch() throws IOException {
    long[] words = IntStream.range(0, WIDTH).mapToLong(word -> -31L << word).toArray();
    ByteWriter answer = new ByteWriter();
    Arrays.stream(words).forEach(word -> answer.fixed(word, Long.BYTES));
    Path saved = folder.resolve("wide");
    WideTable table = new WideTable(null, folder.resolve("first"));
    int place = table.reserve(WIDTH);
    try (MappedFiles files = new MappedFiles()) {
      table.map(files);
      Fuzz.DEFAULT.check(answer.toBytes(), sent -> table.fill(place, WIDTH, new ByteReader(sent)));
      table.fill(place, WIDTH, new ByteReader(answer.toBytes()));
      table.save(saved);
    }
    Fuzz.ON_DISK.check(
        Files.readAllBytes(saved),
        bytes -> {
          try (MappedFiles files = new MappedFiles()) {
            WideTable next = new WideTable(Files.write(saved, bytes), folder.resolve("next"));
            next.map(files);
            assertThat(next.sketch(place, WIDTH, 200).words()).isEqualTo(words);
          }
        });
  }

  private static List<String> read(ShardSpillFile spill) throws IOException {
    List<String> items = new ArrayList<>();
    spill.forEach(
        list -> items.add(list.key + " " + list.entry(1).firstRank + " " + list.entry(1).added),
        (quiet, lastKey) -> items.add(lastKey + Arrays.toString(quiet)));
    return items;
  }

  /** Every office has postings, and the second has revealed one. */
  private static TokenList list(int key, int added) {
    TokenList list = new TokenList(OFFICES);
    list.reset(key);
    list.host = 0;
    for (int office = 0; office < OFFICES; office++) {
      TokenList.Entry entry = list.insert(office, office);
      entry.count = POSTINGS;
      entry.added = added;
    }
    Row row = new Row();
    row.office = 1;
    row.place = POSTINGS / 2;
    row.level = RefinementLevels.LEAD;
    list.entry(row.office).known = 1;
    ByteWriter band = new ByteWriter();
    row.write(band);
    ByteWriter bands = new ByteWriter();
    Bands.write(bands, row.lead, band.toBytes());
    list.bands = bands.toBytes();
    return list;
  }
}
