package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The messages of a real run, mangled and given to a live office or owner. So it covers what they
 * do with a message that decodes, which {@link MessageFuzzTest} does not.
 */
class ConversationFuzzTest {
  private static final List<String> OFFICES = List.of("a", "b");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** By all threads, since {@link Fuzz} sees only the caller's. */
  private static final long MOST_BYTES_ALLOCATED = 128 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);
  @TempDir Path folder;

  private final Map<Route, Exchange> first = new ConcurrentHashMap<>();
  private final Map<Route, byte[]> nextAnswers = new ConcurrentHashMap<>();
  private volatile Exchange shardTask;
  private JoinRig rig;
  private Transport caller;

  private record Exchange(String office, byte[] request, byte[] answer) {}

  static Stream<Route> shardRoutes() {
    return Stream.of(
        JoinRoutes.CENSUS,
        JoinRoutes.GUESTS,
        JoinRoutes.PUSH,
        JoinRoutes.LEADS,
        JoinRoutes.SKETCHES,
        JoinRoutes.NAMES,
        JoinRoutes.WIDE);
  }

  static Stream<Route> otherRoutes() {
    return Stream.of(
        JoinRoutes.SAMPLE,
        JoinRoutes.SUMS,
        JoinRoutes.REMAINDERS,
        JoinRoutes.TOKENS,
        JoinRoutes.DIGESTED_IDS);
  }

  private void runWith(Route route) throws InterruptedException {
    // Guests have a request of their own only in a long round. Both sizes give one shard.
    boolean longRound = route.equals(JoinRoutes.GUESTS);
    int recordsPerShard = longRound ? 100 : 6000;
    rig =
        new JoinRig(folder, new Tuning(PATIENCE, recordsPerShard, Layout.FULL_HASH_BITS), OFFICES);
    OFFICES.forEach(office -> rig.restart(office, new Tap(rig.network.join(office))));
    caller = rig.network.join("caller");
    Sets sets = new Sets(rig, 1);
    sets.randomDay(300, 300);
    IntStream.range(0, 80).forEach(id -> sets.put("a", "hosted" + id, List.of("town")));
    sets.put("b", "guest", List.of("town"));
    sets.put("a", "long", words(0, 400));
    sets.put("b", "long", words(20, 420));
    for (int twin = 1; longRound && twin <= 15; twin++) {
      for (String office : OFFICES) {
        sets.put(office, "twin" + twin, words(1000 * twin, 1000 * twin + 120));
      }
    }
    sets.flush();
    rig.run(MatchSettings.DEFAULT);
    assertThat(rig.notes).containsEntry("shards", "1");
    assertThat(first).containsKey(route);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** The envelope stays whole: one of a later run would have all further requests refused. */
  @ParameterizedTest
  @MethodSource("shardRoutes")
  void anOfficeAnswersOrRefusesAnOwner(Route route) throws InterruptedException {
    runWith(route);
    Exchange valid = first.get(route);
    ByteReader in = new ByteReader(valid.request());
    byte[] envelope = Envelope.read(in).write().toBytes();
    Fuzz.ON_DISK
        .withTrials(100)
        .check(
            in.raw(in.remaining()),
            body -> {
              // A round of sketches is told by how it differs from the round before.
              call(valid.office(), JoinRoutes.LEADS, first.get(JoinRoutes.LEADS).request());
              call(valid.office(), route, new ByteWriter().raw(envelope).raw(body).toBytes());
            });
  }

  @ParameterizedTest
  @MethodSource("otherRoutes")
  void anOfficeAnswersOrRefusesAnInquiry(Route route) throws InterruptedException {
    runWith(route);
    Exchange valid = first.get(route);
    Fuzz.ON_DISK
        .withTrials(100)
        .check(valid.request(), bytes -> call(valid.office(), route, bytes));
  }

  @ParameterizedTest
  @MethodSource("shardRoutes")
  void anOwnerFinishesOrFailsItsShard(Route route) throws InterruptedException {
    runWith(route);
    AtomicInteger attempts = new AtomicInteger();
    Exchange task = shardTask;
    Fuzz.ON_DISK
        .withTrials(10)
        .check(
            first.get(route).answer(),
            answer -> {
              nextAnswers.put(route, answer);
              byte[] status =
                  call(task.office(), JoinRoutes.TASK, again(task, attempts.incrementAndGet()));
              TaskStatus end = TaskStatus.read(new ByteReader(status));
              if (end instanceof TaskStatus.Failed failed) {
                assertThat(failed.reason()).doesNotContain("java.");
                throw new IOException(failed.reason());
              }
              assertThat(end).isInstanceOf(TaskStatus.Done.class);
            });
  }

  private static byte[] again(Exchange task, int attempt) {
    TaskRequest request = TaskRequest.read(new ByteReader(task.request()));
    TaskRequest.Id id = request.id();
    return new TaskRequest(
            new TaskRequest.Id(
                id.generation(), id.kind(), id.index(), id.attempt() + attempt, id.digest()),
            request.instruction(),
            0)
        .encode();
  }

  /** A handler's crash comes back as an error too, but with the exception's name. */
  private byte[] call(String office, Route route, byte[] request) throws InterruptedException {
    long before = THREADS.getTotalThreadAllocatedBytes();
    try {
      return caller.call(office, route, request, PATIENCE);
    } catch (NearjoinException e) {
      assertThat(e.getMessage()).doesNotContain("java.");
      throw e;
    } finally {
      assertThat(THREADS.getTotalThreadAllocatedBytes() - before).isLessThan(MOST_BYTES_ALLOCATED);
    }
  }

  private static List<String> words(int from, int to) {
    return IntStream.range(from, to).mapToObj(word -> "p" + word).toList();
  }

  /** Notes what the first office that is asked answers, and replaces an answer of that office's. */
  private final class Tap implements ForwardingTransport {
    private final Transport inner;

    Tap(Transport inner) {
      this.inner = inner;
    }

    @Override
    public Transport inner() {
      return inner;
    }

    @Override
    public void serve(Route route, Handler handler) {
      inner.serve(route, (from, request) -> answer(route, handler, from, request));
    }

    private byte[] answer(Route route, Handler handler, String from, byte[] request)
        throws Exception {
      Exchange exchange;
      try {
        exchange = new Exchange(self(), request, handler.answer(from, request));
      } catch (NearjoinException e) {
        // An owner would pause and ask again, which would only slow the trials.
        throw new NearjoinException(ErrorCode.SUPERSEDED, String.valueOf(e.getMessage()));
      }
      // Of two offices that are asked at once, the same one must be noted every time.
      Exchange noted =
          first.merge(
              route, exchange, (old, now) -> now.office().compareTo(old.office()) < 0 ? now : old);
      if (route.equals(JoinRoutes.TASK)
          && TaskRequest.read(new ByteReader(request)).id().kind() == TaskKind.SHARD) {
        shardTask = exchange;
      }
      byte[] replaced = noted.office().equals(self()) ? nextAnswers.remove(route) : null;
      return replaced == null ? exchange.answer() : replaced;
    }
  }
}
