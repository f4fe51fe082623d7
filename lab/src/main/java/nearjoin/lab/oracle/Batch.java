package nearjoin.lab.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.ValidRecord;

/** Some live records of one office. Each reading gives the same records in the same order. */
public record Batch(String office, Reader reader) {
  private static final int GENERATED_RECORDS = 4096;

  @FunctionalInterface
  public interface Reader {
    void forEach(Consumer<ValidRecord> consumer);
  }

  /** The records that are live at the end of the day, generated as they are read. */
  public static List<Batch> of(Workload workload, int day) {
    List<Batch> batches = new ArrayList<>();
    List<String> offices = workload.offices();
    for (int office = 0; office < offices.size(); office++) {
      int[] live = workload.liveIndexes(office, day).toArray();
      for (int from = 0; from < live.length; from += GENERATED_RECORDS) {
        int[] indexes =
            Arrays.copyOfRange(live, from, Math.min(live.length, from + GENERATED_RECORDS));
        batches.add(new Batch(offices.get(office), generator(workload, office, indexes, day)));
      }
    }
    return batches;
  }

  private static Reader generator(Workload workload, int office, int[] indexes, int day) {
    return consumer -> {
      for (int index : indexes) {
        SyntheticRecord record = workload.record(office, index, day);
        consumer.accept(new ValidRecord(record.id(), record.fieldsJson()));
      }
    };
  }
}
