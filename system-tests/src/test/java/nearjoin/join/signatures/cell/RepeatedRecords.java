package nearjoin.join.signatures.cell;

import java.util.AbstractList;
import java.util.stream.Stream;
import nearjoin.lab.workload.Workload;

/** An office's records, several times over, made when they are read. */
final class RepeatedRecords extends AbstractList<byte[]> {
  private final Workload workload;
  private final int office;
  private final int count;
  private final int size;

  RepeatedRecords(Workload workload, int office, long times) {
    this.workload = workload;
    this.office = office;
    count = (int) workload.writtenIndexes(office, 0).count();
    size = Math.toIntExact(count * times);
  }

  @Override
  public byte[] get(int index) {
    return workload.record(office, index % count, 0).fieldsJson();
  }

  @Override
  public int size() {
    return size;
  }

  /** A registry streams them only to total their bytes, which one cell's plan does not use. */
  @Override
  public Stream<byte[]> stream() {
    return Stream.of(get(0));
  }
}
