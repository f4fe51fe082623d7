package nearjoin.lab.workload;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Writes a workload as the folders that {@code load} reads: {@code day-0}, {@code day-1}, ... */
public final class DayFolders {
  private static final int RECORDS_PER_WRITE = 256;

  private DayFolders() {}

  /** Refuses a folder that holds anything: files of two workloads would load as one. */
  public static void write(Workload workload, Path folder, Consumer<String> progress)
      throws IOException {
    Files.createDirectories(folder);
    try (Stream<Path> present = Files.list(folder)) {
      if (present.findAny().isPresent()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, folder + " is not empty. Name a new or empty folder.");
      }
    }
    List<String> offices = workload.offices();
    for (int day = 0; day <= workload.lastDay(); day++) {
      int today = day;
      Path dayFolder = Files.createDirectory(folder.resolve("day-" + day));
      progress.accept("Writing " + dayFolder);
      IntStream.range(0, offices.size())
          .parallel()
          .forEach(office -> writeOffice(workload, office, today, dayFolder, offices.get(office)));
    }
    if (workload.spec().profile() == Profile.OWNERS) {
      writeTruth(workload, folder.resolve("same-owners.csv"));
    }
  }

  /** Lists each record of an owner who was first filed elsewhere. */
  private static void writeTruth(Workload workload, Path file) throws IOException {
    List<String> offices = workload.offices();
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("office,id,first_office,first_id\n");
      for (int office = 0; office < offices.size(); office++) {
        for (int index : workload.liveIndexes(office, workload.lastDay()).toArray()) {
          RecordPlace first = workload.sourceOf(new RecordPlace(office, index));
          if (first != null) {
            out.write(
                String.join(
                        ",",
                        offices.get(office),
                        Workload.idOf(index),
                        offices.get(first.office()),
                        Workload.idOf(first.index()))
                    + "\n");
          }
        }
      }
    }
  }

  private static void writeOffice(
      Workload workload, int office, int day, Path folder, String name) {
    try (OutputStream out = Files.newOutputStream(folder.resolve(name + ".jsonl"))) {
      var batches =
          workload.writes(office, day).gather(Gatherers.windowFixed(RECORDS_PER_WRITE)).iterator();
      while (batches.hasNext()) {
        out.write(SyntheticRecord.jsonLines(batches.next()));
      }
      if (day > 0) {
        Files.write(folder.resolve(name + ".deletes"), workload.deletes(office, day).toList());
      }
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED, "Cannot write " + name + " in " + folder + ": " + e, e);
    }
  }
}
