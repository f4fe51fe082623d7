package nearjoin.lab.hubs;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.join.signatures.plan.SampleSource;
import nearjoin.join.signatures.plan.Sampler;
import nearjoin.lab.workload.Workload;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;

/** Learns the plan that a cluster would, if each office held its records so many times over. */
record GeneratedPlan(Workload workload, int times) implements SampleSource {
  private static final OwnerCapacity OWNER = new OwnerCapacity("head", 0, 1, 0, 0);

  Plan learn() throws InterruptedException {
    SortedMap<String, Position> positions = new TreeMap<>();
    workload
        .offices()
        .forEach(office -> positions.put(office, new Office(this, office).position()));
    return PlanLearner.learn(
        MatchSettings.DEFAULT, positions, List.of(OWNER), Duration.ofDays(1), this);
  }

  @Override
  public Map<String, byte[]> ask(Map<String, byte[]> questionByOffice) {
    return questionByOffice.entrySet().parallelStream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, it -> new Office(this, it.getKey()).answer(it.getValue())));
  }

  /** A sample only reads records by their sequence numbers. */
  private static final class Office implements Snapshot {
    private final GeneratedPlan all;
    private final int number;
    private final long records;

    Office(GeneratedPlan all, String name) {
      this.all = all;
      number = all.workload.numberOf(name);
      records = all.workload.writtenIndexes(number, 0).count();
    }

    Position position() {
      long count = records * all.times;
      return new Position(0, count, 0, count, count == 0 ? 0 : count * fieldsOf(0).length);
    }

    byte[] answer(byte[] question) {
      return Sampler.answer(this, position(), MatchSettings.DEFAULT, question);
    }

    @Override
    public void read(long[] sequences, Consumer<Version> consumer) {
      Arrays.stream(sequences).forEach(it -> consumer.accept(new Version(it, "id", fieldsOf(it))));
    }

    @Override
    public void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> consumer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Version> get(String id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] diedAfter(long sequence) {
      throw new UnsupportedOperationException();
    }

    private byte[] fieldsOf(long sequence) {
      return all.workload.record(number, (int) (sequence % records), 0).fieldsJson();
    }
  }
}
