package nearjoin.join.postings.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.RefinementStep;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.net.transport.Route;

/**
 * One attempt's rounds with all offices. A request assumes that the office remembers the run; after
 * any failure it is sent in full, so an office can restart at any point and lose nothing.
 */
final class ShardRpcClient {
  /** Stands in for the answer of an office that had nothing to be asked. */
  private static final byte[] NOTHING = new RangeEncoder().finish();

  /**
   * An office's answer in a round: the bits of its postings, and what the piggybacked look-up asked
   * for.
   */
  record Reply(RangeDecoder bits, RangeDecoder piggyback) {
    Reply(byte[] bits, byte[] piggyback) {
      this(new RangeDecoder(bits), new RangeDecoder(piggyback.length == 0 ? NOTHING : piggyback));
    }
  }

  private final RetryingOfficeClient offices;
  private final ShardTask task;
  private final TokenOrder order;
  private final int attempt;
  private final boolean wholeShard;
  private final List<List<Selection>> history;
  private final Map<Integer, Integer> builds = new ConcurrentHashMap<>();

  ShardRpcClient(
      RetryingOfficeClient offices,
      ShardTask task,
      TokenOrder order,
      int attempt,
      boolean wholeShard) {
    this.offices = offices;
    this.task = task;
    this.order = order;
    this.attempt = attempt;
    this.wholeShard = wholeShard;
    this.history = forEachOffice(ArrayList::new);
  }

  <T> List<T> forEachOffice(Supplier<T> create) {
    return Stream.generate(create).limit(officeCount()).toList();
  }

  int officeCount() {
    return task.offices().size();
  }

  int tier(int key) {
    return order.tier(task.shard(), key);
  }

  OfficePlan plan(int office) {
    return task.offices().get(office);
  }

  /** Which index each office has answered from. Call it after the census. */
  List<Integer> builds() {
    return IntStream.range(0, officeCount()).mapToObj(builds::get).toList();
  }

  /** One office, one request. The answer must echo the tally of what was asked. */
  ByteReader ask(int office, Route route, CountAndChecksum asked, Consumer<ByteWriter> body)
      throws InterruptedException {
    return exchange(office, route, asked, _ -> body);
  }

  /** Asks each office about the postings with these ranks. */
  List<RangeDecoder> askAbout(Route route, List<Ranks> ranks) throws InterruptedException {
    return Parallel.map(
        officeCount(),
        office -> {
          CountAndChecksum asked = ranks.get(office).tally();
          byte[] request = ranks.get(office).finish();
          return new RangeDecoder(
              asked.count() == 0
                  ? NOTHING
                  : ask(office, route, asked, out -> out.bytes(request)).bytes());
        });
  }

  /** Has each office's selection refined, and asks about the piggybacked ranks as well. */
  List<Reply> refine(
      List<Selection.Builder> selections, RefinementStep step, List<Ranks> piggybacks)
      throws InterruptedException {
    return Parallel.map(
        officeCount(),
        office -> refine(office, selections.get(office), step, piggybacks.get(office)));
  }

  boolean byLists() {
    return task.byLists();
  }

  boolean modelsSketches() {
    return task.modelsSketches();
  }

  private Reply refine(int office, Selection.Builder builder, RefinementStep step, Ranks piggyback)
      throws InterruptedException {
    CountAndChecksum asked = new CountAndChecksum();
    asked.add(builder.tally());
    asked.add(piggyback.tally());
    if (asked.count() == 0) {
      return new Reply(NOTHING, NOTHING);
    }
    Selection selection = builder.build(step);
    byte[] piggybackRanks = piggyback.finish();
    List<Selection> rounds = history.get(office);
    rounds.add(selection);
    Route route =
        selection.round() == Selection.FIRST_ROUND ? JoinRoutes.LEADS : JoinRoutes.SKETCHES;
    IntFunction<Consumer<ByteWriter>> body =
        failures ->
            out ->
                out.list(failures > 0 ? rounds : List.of(selection), s -> s.write(out))
                    .raw(piggybackRanks);
    ByteReader answer = exchange(office, route, asked, body);
    return new Reply(answer.bytes(), answer.raw(answer.remaining()));
  }

  private ByteReader exchange(
      int office, Route route, CountAndChecksum asked, IntFunction<Consumer<ByteWriter>> body)
      throws InterruptedException {
    String name = task.offices().get(office).name();
    AtomicBoolean initialised = new AtomicBoolean();
    IntFunction<byte[]> request =
        failures -> {
          initialised.set(failures > 0 || route.equals(JoinRoutes.CENSUS));
          ByteWriter out = envelope(office, initialised.get()).write();
          body.apply(failures).accept(out);
          return out.toBytes();
        };
    ByteReader answer = new ByteReader(offices.ask(name, route, request));
    order.requireDigest(answer.fixed(Long.BYTES));
    if (initialised.get()) {
      int build = (int) answer.fixed(Integer.BYTES);
      offices.requireSameIndex(name, builds.computeIfAbsent(office, _ -> build), build);
    }
    CountAndChecksum understood = CountAndChecksum.read(answer);
    if (!understood.agreesWith(asked)) {
      throw new NearjoinException(
          ErrorCode.LEDGER_MISMATCH,
          "%s was asked about %s postings, and answered for %s."
              .formatted(name, asked, understood));
    }
    return answer;
  }

  private Envelope envelope(int office, boolean initialised) {
    Envelope.SessionInit init =
        Envelope.SessionInit.of(plan(office), office, task.orderSources(), wholeShard, byLists());
    return new Envelope(
        task.generation(), task.orderDigest(), task.shard(), attempt, initialised ? init : null);
  }
}
