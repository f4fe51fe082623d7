package nearjoin.join.signatures.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Offices' records in memory, and a source of samples that counts its bytes. */
public final class Registry implements SampleSource {
  private final MatchSettings settings;
  private final SortedMap<String, List<byte[]>> offices;
  private final AtomicInteger sampleBytes = new AtomicInteger();

  public Registry(MatchSettings settings, SortedMap<String, List<byte[]>> offices) {
    this.settings = settings;
    this.offices = offices;
  }

  /** What the offices write on a day. Records are made as they are read, so there may be many. */
  public static Registry generate(MatchSettings settings, WorkloadSpec spec, int day) {
    Workload workload = new Workload(spec);
    SortedMap<String, List<byte[]>> offices = new TreeMap<>();
    for (int office = 0; office < spec.offices(); office++) {
      offices.put(workload.offices().get(office), written(workload, office, day));
    }
    return new Registry(settings, offices);
  }

  private static List<byte[]> written(Workload workload, int office, int day) {
    int[] indexes = workload.writtenIndexes(office, day).toArray();
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return workload.record(office, indexes[index], day).fieldsJson();
      }

      @Override
      public int size() {
        return indexes.length;
      }
    };
  }

  /** Records of one field each, dealt to the offices in turn. */
  public static Registry deal(MatchSettings settings, int officeCount, List<String> texts) {
    SortedMap<String, List<byte[]>> offices = new TreeMap<>();
    for (int i = 0; i < texts.size(); i++) {
      offices
          .computeIfAbsent("office-" + i % officeCount, _ -> new ArrayList<>())
          .add(fields(texts.get(i)));
    }
    return new Registry(settings, offices);
  }

  public static byte[] fields(String text) {
    return ("{\"text\":\"" + text + "\"}").getBytes(UTF_8);
  }

  public SortedMap<String, List<byte[]>> offices() {
    return offices;
  }

  public SortedMap<String, Position> positions() {
    SortedMap<String, Position> positions = new TreeMap<>();
    offices.keySet().forEach(office -> positions.put(office, position(office)));
    return positions;
  }

  public List<TokenSet> tokens(String office) {
    Tokeniser tokeniser = new Tokeniser(settings);
    return offices.get(office).stream()
        .map(tokeniser::tokenise)
        .filter(it -> it.size() > 0)
        .toList();
  }

  /** Every office as a possible owner, with the same link and machine. */
  public List<OwnerCapacity> candidates(long linkBitsPerSecond) {
    return offices.keySet().stream()
        .map(office -> new OwnerCapacity(office, linkBitsPerSecond, 8, 1L << 35, 1L << 40))
        .toList();
  }

  public Plan learn(List<OwnerCapacity> candidates) throws InterruptedException {
    return PlanLearner.learn(settings, positions(), candidates, Duration.ofHours(6), this);
  }

  public int sampleBytes() {
    return sampleBytes.get();
  }

  @Override
  public Map<String, byte[]> ask(Map<String, byte[]> questionByOffice) {
    return questionByOffice.entrySet().parallelStream()
        .collect(Collectors.toMap(Map.Entry::getKey, it -> answer(it.getKey(), it.getValue())));
  }

  private byte[] answer(String office, byte[] question) {
    byte[] answer =
        Sampler.answer(new Listed(offices.get(office)), position(office), settings, question);
    sampleBytes.addAndGet(question.length + answer.length);
    return answer;
  }

  private Position position(String office) {
    List<byte[]> records = offices.get(office);
    long bytes = records.isEmpty() ? 0 : (long) records.getFirst().length * records.size();
    return new Position(0, records.size(), 0, records.size(), bytes);
  }

  private record Listed(List<byte[]> records) implements Snapshot {
    @Override
    public void scanAfter(long sequence, LongPredicate wanted, Consumer<Version> consumer) {
      throw new AssertionError("A sample must not scan the office's records.");
    }

    @Override
    public void read(long[] sequences, Consumer<Version> consumer) {
      for (long sequence : sequences) {
        consumer.accept(new Version(sequence, "id", records.get((int) sequence - 1)));
      }
    }

    @Override
    public Optional<Version> get(String id) {
      return Optional.empty();
    }

    @Override
    public long[] diedAfter(long sequence) {
      return new long[0];
    }
  }
}
