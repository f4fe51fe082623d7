package nearjoin.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;

/** A synthetic workload, made as it is needed. */
public record GeneratedInput(Workload workload) implements BenchInput {
  @Override
  public String description() {
    WorkloadSpec spec = spec();
    return String.format(
        Locale.ROOT,
        "%s, %,d records, %,d offices, seed %d",
        spec.profile(),
        spec.records(),
        spec.offices(),
        spec.seed());
  }

  @Override
  public WorkloadSpec spec() {
    return workload.spec();
  }

  @Override
  public List<String> offices() {
    return workload.offices();
  }

  @Override
  public int lastDay() {
    return workload.lastDay();
  }

  @Override
  public String officesOption() {
    return "--offices=" + spec().offices();
  }

  @Override
  public void load(int day, ClusterClient client, Consumer<String> progress)
      throws IOException, InterruptedException {
    new Feeder(workload, day, client, progress).feed(offices());
  }

  @Override
  public List<Batch> live(int day) {
    return Batch.of(workload, day);
  }

  @Override
  public long writeCount(int office, int day) {
    return workload.writtenIndexes(office, day).count();
  }

  @Override
  public Stream<String> writtenValues(int office, int day) {
    return workload.writes(office, day).map(SyntheticRecord::valuesLine);
  }

  @Override
  public Stream<String> deletedIds(int office, int day) {
    return workload.deletes(office, day);
  }
}
