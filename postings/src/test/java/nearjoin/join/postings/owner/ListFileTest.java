package nearjoin.join.postings.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.Sketch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListFileTest {
  @TempDir Path folder;

  /** The chunks' checksums guard every scratch file in this way. */
  @Test
  void aMangledFileGivesAnErrorAndNeverOtherLists() throws IOException {
    Path file = folder.resolve("shard");
    write(file);
    List<String> intact = read(file);
    assertThat(intact).hasSize(20);
    Fuzz.DEFAULT.check(
        Files.readAllBytes(file),
        bytes -> assertThat(read(Files.write(file, bytes))).isEqualTo(intact));
  }

  @Test
  void mangledPostingsAreReadOrRefused() {
    Fuzz.DEFAULT.check(
        bands(),
        bytes ->
            new Bands(bytes)
                .takeDownTo(
                    Bands.END,
                    row ->
                        assertThat(row.level)
                            .isBetween(RefinementLevels.COUNTED, RefinementLevels.TOP)));
  }

  @Test
  void onlyTheBandsWithEnoughLeadAreDecoded() {
    List<Row> awake = new ArrayList<>();
    Bands bands = new Bands(bands());
    bands.takeDownTo(1, awake::add);
    assertThat(awake).usingRecursiveComparison().isEqualTo(List.of(row(1), row(2), row(3)));
    assertThat(bands.lead()).isZero();
  }

  private static void write(Path file) throws IOException {
    List<ListFile.Office> offices =
        List.of(new ListFile.Office("a", 0), new ListFile.Office("b", 5));
    try (ListFile.Writer out = new ListFile.Writer(file, offices)) {
      for (int key = 0; key < 20; key++) {
        TokenList list = new TokenList(offices.size());
        list.reset(key * key);
        TokenList.Entry entry = list.insert(0, key % 2);
        entry.count = 2 * RefinementLevels.TOP + key;
        entry.known = RefinementLevels.TOP;
        list.bands = bands();
        out.write(list);
      }
      out.finish();
    }
  }

  private static List<String> read(Path file) throws IOException {
    List<String> lists = new ArrayList<>();
    try (ListFile.Reader in = new ListFile.Reader(file)) {
      TokenList list = new TokenList(in.offices().size());
      while (in.nextKey() != NewKeys.END) {
        in.read(list);
        TokenList.Entry entry = list.entry(0);
        lists.add(list.key + " " + entry.office + " " + entry.count + Arrays.toString(list.bands));
      }
    }
    return lists;
  }

  private static byte[] bands() {
    ByteWriter out = new ByteWriter();
    for (int level = RefinementLevels.LEAD; level <= RefinementLevels.TOP; level++) {
      ByteWriter band = new ByteWriter();
      row(level).write(band);
      Bands.write(out, row(level).lead, band.toBytes());
    }
    return out.toBytes();
  }

  private static Row row(int level) {
    Row row = new Row();
    int size = level < RefinementLevels.SIZE ? 0 : 70;
    row.set(
        level, new Posting(4 - level, size, new Sketch(level - 1, level / RefinementLevels.TOP)));
    row.isSaved = true;
    row.office = level;
    row.place = 1000 * level;
    row.widePlace = level % 3;
    return row;
  }
}
