package nearjoin.results.update;

import static nearjoin.common.disk.Failures.assertFails;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.error.ErrorCode;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader cuts an update into parts by its own heap. */
class SmallFollowerTest {
  @ParameterizedTest
  @CsvSource({"300000, 0", "30000, 245"})
  void aPartThatIsTooLargeToDecodeIsRefused(int pairs, int idLetters, @TempDir Path folder)
      throws Exception {
    String idStart = "i".repeat(idLetters);
    List<ListedPair> listed =
        IntStream.rangeClosed(1, pairs)
            .mapToObj(it -> new ListedPair(ref("a", it, idStart), ref("b", it, idStart), 5, 5))
            .toList();
    ResultUpdate update =
        ResultUpdate.prepare(Result.EMPTY, Deltas.adding(listed, List.of()), Threshold.DEFAULT);
    Files.write(folder.resolve("part"), update.parts().getFirst());

    SmallHeap.run(44, getClass(), "receive", folder);
  }

  /** Its size is reason enough, so the content is not looked at. */
  @Test
  void soIsOneThatIsTooLargeToUnpack(@TempDir Path folder) throws Exception {
    Files.write(folder.resolve("part"), new byte[12 << 20]);

    SmallHeap.run(44, getClass(), "receive", folder);
  }

  static void receive(Path folder) throws IOException {
    byte[] part = Files.readAllBytes(folder.resolve("part"));
    var receiver = new ResultUpdate.Receiver(Result.EMPTY, PagedFile::inMemory);

    assertFails(ErrorCode.OVER_LIMIT, "of heap on each voter", () -> receiver.apply(part));
  }

  private static RecordRef ref(String office, int number, String idStart) {
    return new RecordRef(office, number, idStart + number, "");
  }
}
