package nearjoin.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.workload.WorkloadSpec;
import org.jspecify.annotations.Nullable;

/** The records of a benchmark, day by day. Offices are numbered as in {@link #offices}. */
public interface BenchInput {
  /** For the report's first line. */
  String description();

  /** Null for files. */
  @Nullable WorkloadSpec spec();

  List<String> offices();

  int lastDay();

  /** The option of {@code cluster up} that makes these offices. */
  String officesOption();

  void load(int day, ClusterClient client, Consumer<String> progress)
      throws IOException, InterruptedException;

  /** The records that are live at the end of the day. */
  List<Batch> live(int day);

  /** How many records the office writes on the day. */
  long writeCount(int office, int day);

  /** The values of each record that the office writes on the day, separated by tabs. */
  Stream<String> writtenValues(int office, int day);

  Stream<String> deletedIds(int office, int day);
}
