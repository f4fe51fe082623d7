package nearjoin.join.signatures.leader;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.SealedFile;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;

/**
 * Times another voter as it rebuilds the result of {@link FirstRunBenchmark} from the leader's
 * parts. The arguments are an empty folder, the number of pairs, and a seed.
 */
final class VoterCopyBenchmark {
  private record Update(String digest, List<String> parts) {}

  private VoterCopyBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    Update update = lead(folder, Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
    Folders.delete(folder.resolve("leader"));
    PagedStore files = new PagedStore(Disk.REAL, folder.resolve("voter"));
    FirstRunBenchmark.time(
        "rebuilt the result",
        () -> {
          try (var receiver = new ResultUpdate.Receiver(Result.EMPTY, files::add)) {
            update.parts().forEach(part -> receiver.apply(file(folder, part).read()));
            receiver.finish(update.digest());
          }
        });
    System.out.printf(
        "from %,d bytes%n",
        update.parts().stream().mapToLong(it -> folder.resolve(it).toFile().length()).sum());
  }

  private static Update lead(Path folder, int pairs, long seed) throws InterruptedException {
    ResultDelta delta = FirstRunBenchmark.delta(folder, FirstRunBenchmark.OFFICES, pairs, seed);
    List<String> parts = new ArrayList<>();
    Result result =
        ResultUpdate.apply(
            Result.EMPTY,
            delta,
            UpdateOptions.of(Result.EMPTY, delta, Threshold.DEFAULT),
            NightBefore.of(Result.EMPTY),
            new PagedStore(Disk.REAL, folder.resolve("leader"))::add,
            part -> {
              parts.add("part-" + parts.size());
              file(folder, parts.getLast()).write(part);
            });
    delta.pairs().release();
    return new Update(result.digest(), parts);
  }

  private static SealedFile file(Path folder, String name) {
    return new SealedFile(Disk.REAL, folder.resolve(name), new FileFormat("part", 1));
  }
}
