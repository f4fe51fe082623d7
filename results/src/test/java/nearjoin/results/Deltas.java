package nearjoin.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Segments;
import nearjoin.results.update.ResultUpdate;

/** Deltas of a chosen shape and size, for tests and benchmarks. */
public final class Deltas {
  private static final int OFFICES = 100;
  private static final List<String> PIVOT =
      IntStream.range(0, 70).mapToObj(at -> "P" + at).toList();

  private final Random random;
  private final long[] positions = new long[OFFICES];

  public Deltas(long seed) {
    random = new Random(seed);
  }

  public static List<String> offices() {
    return IntStream.range(0, OFFICES).mapToObj(office -> "office-" + (1000 + office)).toList();
  }

  public static ResultDelta adding(List<ListedPair> pairs, List<BlockChange> blocks) {
    return new ResultDelta(false, Set.of(), Map.of(), ListedPair.inColumns(pairs), blocks);
  }

  public static Result resultOf(List<ListedPair> pairs, List<BlockChange> blocks) {
    return ResultUpdate.prepare(Result.EMPTY, adding(pairs, blocks), Threshold.DEFAULT).result();
  }

  /** Pairs that share no record, which cost the most bytes each. */
  public List<ListedPair> lonePairs(int count) {
    List<RecordRef> records =
        Stream.generate(this::record).limit(2L * count).collect(Collectors.toList());
    Collections.shuffle(records, random);
    List<ListedPair> pairs = new ArrayList<>();
    for (int at = 0; at < records.size(); at += 2) {
      int union = 60 + random.nextInt(30);
      if (!records.get(at).office().equals(records.get(at + 1).office())) {
        pairs.add(
            new ListedPair(
                records.get(at), records.get(at + 1), union - random.nextInt(union / 5), union));
      }
    }
    return pairs;
  }

  /**
   * Like {@link #lonePairs}, with no object for each, so that a heap's size measures the result.
   */
  public ListedPairs lonePairsInColumns(int count) {
    Map<String, OfficeRecords.Builder> offices = new HashMap<>();
    Stream.generate(this::record)
        .limit(2L * count)
        .forEachOrdered(
            it -> offices.computeIfAbsent(it.office(), OfficeRecords.Builder::new).add(it));
    RecordTable records =
        RecordTable.of(offices.values().stream().map(OfficeRecords.Builder::build).toList());
    offices.clear();
    return pairUp(records);
  }

  /** Each record of the first half gets a random one of the second, which starts an office. */
  private ListedPairs pairUp(RecordTable records) {
    int half = records.start(records.office(records.size() / 2));
    int[] seconds = IntStream.range(half, records.size()).toArray();
    for (int at = 1; at < seconds.length; at++) {
      int other = random.nextInt(at + 1);
      int moved = seconds[other];
      seconds[other] = seconds[at];
      seconds[at] = moved;
    }
    ListedPairs.Builder pairs = new ListedPairs.Builder(records);
    for (int at = 0; at < seconds.length; at++) {
      int union = 60 + random.nextInt(30);
      pairs.add(at % half, seconds[at], union - random.nextInt(union / 5), union);
    }
    return pairs.build();
  }

  /** Copies of one record, each with up to {@code drift} tokens dropped and as many added. */
  public BlockChange copies(int count, int drift, Integer... baseBlocks) {
    List<Member> members = new ArrayList<>();
    while (members.size() < count) {
      int[] missing =
          random.ints(random.nextInt(drift + 1), 0, PIVOT.size()).sorted().distinct().toArray();
      List<String> extra =
          random
              .doubles(random.nextInt(drift + 1))
              .mapToObj(it -> "X" + (int) Math.pow(1e6, it))
              .distinct()
              .toList();
      members.add(new Member(record(), missing, extra));
    }
    return new BlockChange(List.of(baseBlocks), PIVOT, members);
  }

  /** About one version in fifty, from offices of very different sizes. */
  private RecordRef record() {
    int office = (int) (OFFICES * Math.pow(random.nextDouble(), 2));
    long sequence = positions[office] += 1 + random.nextInt(100);
    String kind = List.of("deed", "owner", "parcel").get(random.nextInt(3));
    String name = "office-" + (1000 + office);
    return new RecordRef(name, sequence, kind.charAt(0) + "-" + (10_000_000 + sequence), kind);
  }

  /** What a voter makes of an update, read back from its files. */
  public static Result received(Result base, List<byte[]> parts, String digest) {
    ResultUpdate.Receiver receiver = new ResultUpdate.Receiver(base, PagedFile::inMemory);
    parts.forEach(receiver::apply);
    Segments made = receiver.finish(digest).segments();
    return new Result(Manifest.decode(made.manifest().encode()), made::file);
  }

  public static Result received(Result base, ResultUpdate update) {
    return received(base, update.parts(), update.result().digest());
  }
}
