package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import nearjoin.common.SmallHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DictionariesTest {
  @TempDir Path folder;

  @Test
  void blocksAreReadUnderEveryDictionaryInAnyOrder() {
    Random random = new Random(1);
    List<String> texts = new ArrayList<>();
    try (RecordStore store = StoreFixture.in(folder).open()) {
      // Enough for three dictionaries, since half of each text is noise that no other has.
      for (int batch = 0; batch < 8; batch++) {
        List<Change> puts = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
          byte[] noise = new byte[50_000];
          random.nextBytes(noise);
          texts.add("a deed of the parish ".repeat(20) + HexFormat.of().formatHex(noise));
          puts.add(StoreFixture.put("r" + (texts.size() - 1), texts.getLast()));
        }
        store.write(puts);
      }

      for (int at : random.ints(60, 0, texts.size()).toArray()) {
        assertThat(store.get("r" + at).orElseThrow().fields())
            .isEqualTo(StoreFixture.fields(texts.get(at)));
      }
      assertThat(StoreFixture.scan(store.at(store.position()))).hasSameSizeAs(texts);
    }
  }

  @Test
  void thoseOfALogOf32GigabytesTakeNoHeap() throws Exception {
    SmallHeap.run(32, getClass(), "index", folder);
  }

  static void index(Path unused) {
    LogIndex index = new LogIndex();
    for (int i = 0; i < 2000; i++) {
      index.add(Frame.of(index.lastChecksum(), Frame.DICTIONARY, new byte[128 << 10]));
    }
    assertThat(index.dictionaryFor(index.lengthBytes()))
        .isEqualTo(index.newestDictionary().getKey());
  }
}
