package nearjoin.join.signatures.slices.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.config.Timing;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.messages.Versioned;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.runtime.Epochs;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.JoinTask;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.SliceRoutes;
import nearjoin.join.signatures.slices.hub.DiskClaims;
import nearjoin.join.signatures.slices.hub.SliceService;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.ResultHeap;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heads and slices alone. Each office holds the same records, so that every row has a partner. */
class SlicesTest {
  private static final Timing TIMING = Timing.of(Duration.ofMillis(100), Duration.ofSeconds(30));
  private static final List<String> HUBS = List.of("hub-0", "hub-1", "hub-2");
  private static final Slicing SLICING = new Slicing(HUBS, List.of(), HUBS.size());
  private static final int BATCHES = 6;
  private static final int BATCH_ROWS = 20;
  private static final int ROWS = BATCHES * BATCH_ROWS;

  /** Past what an {@code int} can count. */
  private static final long FIRST_PLACE = (1L << 32) - BATCH_ROWS - 3;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);
  @TempDir Path folder;

  private final MemoryNetwork network = new MemoryNetwork(1);
  private final Map<String, SliceService> services = new HashMap<>();
  private final List<Slices> heads = new ArrayList<>();
  private volatile UnaryOperator<JoinTask> firstHubsMistake = it -> it;
  private Plan plan;

  private record Head(Slices slices, Catalog catalog, SignatureTable crowded) {
    long join() throws InterruptedException {
      assertThat(slices.joinNew(_ -> true, _ -> {})).isTrue();
      return crowded.count();
    }

    Catalog manifest() {
      ByteWriter out = new ByteWriter();
      catalog.write(out);
      return Catalog.read(new ByteReader(out.toBytes()));
    }
  }

  @BeforeEach
  void start() throws InterruptedException {
    Registry none = Registry.deal(MatchSettings.DEFAULT, 1, List.of("word"));
    plan = none.learn(none.candidates(1));
    HUBS.forEach(this::startHub);
  }

  @AfterEach
  void stop() {
    heads.forEach(Slices::close);
    services.values().forEach(SliceService::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSliceThatDropsOrDoublesASegmentIsCaughtAndItsWorkIsDoneAgain(boolean doubles)
      throws InterruptedException {
    Head head = head("head", 1, new Catalog());
    add(head, 0);
    add(head, 1);
    AtomicInteger mistakes = new AtomicInteger();
    firstHubsMistake =
        task -> {
          mistakes.incrementAndGet();
          List<SegmentName> held = new ArrayList<>(task.held());
          var _ = doubles ? held.add(held.getFirst()) : held.remove(held.getFirst());
          return new JoinTask(held, task.others(), task.within());
        };

    assertThat(head.join()).isEqualTo(2 * ROWS);
    assertThat(mistakes).hasPositiveValue();
  }

  @Test
  void aSliceWithOtherRowsUnderItsSegmentsNumbersIsCaught() throws Exception {
    Head head = head("head", 1, new Catalog());
    add(head, 0);
    assertThat(head.join()).isZero();
    for (String kind : List.of("signatures-", "index-")) {
      List<Path> files = filesOn("hub-0", kind);
      for (Path stale : files.subList(1, files.size())) {
        Files.copy(files.getFirst(), stale, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    add(head, 1);

    assertThat(head.join()).isEqualTo(2 * ROWS);
  }

  @Test
  void aNewHeadTakesTheSlicesBackToItsManifestAndTheOldOneIsRefusedForGood() throws Exception {
    Head old = head("old", 1, new Catalog());
    add(old, 0);
    assertThat(old.join()).isZero();
    Catalog manifest = old.manifest();
    List<Path> atManifest = segmentFiles();
    add(old, 1);

    Head next = head("next", 2, manifest);
    assertThat(segmentFiles()).isEqualTo(atManifest);
    add(next, 2);
    List<Path> ofNext = segmentFiles();

    assertThatThrownBy(() -> add(old, 3)).hasMessageContaining("taken over");
    HUBS.forEach(this::startHub);
    assertThatThrownBy(() -> head("old", 1, new Catalog())).hasMessageContaining("taken over");
    assertThat(segmentFiles()).isEqualTo(ofNext);
    assertThat(next.join()).isEqualTo(2 * ROWS);
  }

  @Test
  void deadRowsAreNeverCrowdedAndLeaveTheHubsInUpkeep() throws Exception {
    Head head = head("head", 1, new Catalog());
    add(head, 0);
    assertThat(head.join()).isZero();
    long[] dead = LongStream.range(FIRST_PLACE, FIRST_PLACE + BATCH_ROWS + 5).toArray();
    head.catalog.noteDead(dead);
    head.crowded.addTombstones(dead);
    add(head, 1);
    head.join();
    assertThat(head.crowded.awaitedOf(0, ROWS)).hasSize(ROWS - dead.length).doesNotContain(dead);

    while (head.slices.needsUpkeep()) {
      head.slices.keepUp();
    }

    assertThat(Listing.rowsOf(head.manifest().segments())).isEqualTo(2 * ROWS - dead.length);
    assertThat(head.crowded.lacking(dead)).isEqualTo(dead);
  }

  @Test
  void aHubErasesAnOfficeWithoutItsHead() throws Exception {
    Head head = head("head", 1, new Catalog());
    add(head, 0);
    List<Path> ofOthers = segmentFiles();
    add(head, 1);

    services.values().forEach(it -> it.forget("office-1"));

    assertThat(segmentFiles()).isEqualTo(ofOthers);
    assertThat(head.slices.joinNew(_ -> true, _ -> {})).isFalse();
    assertThat(head.slices.lostSources()).containsExactly(1);
  }

  private void add(Head head, int office) throws InterruptedException {
    List<Slices.Born> batches = new ArrayList<>();
    for (int batch = 0; batch < BATCHES; batch++) {
      SignatureList rows = new SignatureList();
      Random random = new Random(batch);
      while (rows.count() < BATCH_ROWS) {
        String text =
            random
                .ints(40, 0, 1 << 30)
                .mapToObj(it -> "w" + Integer.toString(it, 36))
                .collect(Collectors.joining(" "));
        plan.signer().sign(new Tokeniser(plan.settings()).tokenise(Registry.fields(text)), 0, rows);
      }
      batches.add(new Slices.Born(BatchCode.encode(plan, rows).bytes(), true));
    }
    head.slices.add(
        List.of(
            new Slices.Arrival("office-" + office, SignatureId.of(office, FIRST_PLACE), batches)));
  }

  private Head head(String name, long epoch, Catalog catalog) throws InterruptedException {
    SignatureContext node = contextOf(name, network.join(name));
    new PlanCache(node).offer(plan);
    Segments segments = new Segments(node.folder(), new byte[0], ROWS, new IndexCache(0));
    SignatureTable crowded =
        new SignatureTable(segments, plan.settings().threshold(), Tuning.usual(0));
    Greeting greeting = new Greeting(plan.digest(), 0, epoch);
    Slices slices =
        new Slices(node, greeting, catalog, new HeadRows(crowded, _ -> {}), ROWS, _ -> {});
    heads.add(slices);
    slices.setWidth(SLICING.width());
    slices.beginRun(1, greeting, SLICING, 0);
    return new Head(slices, catalog, crowded);
  }

  private void startHub(String hub) {
    Optional.ofNullable(services.get(hub)).ifPresent(SliceService::close);
    Transport inner = network.join(hub);
    SignatureContext node = contextOf(hub, hub.equals(HUBS.getFirst()) ? mistaking(inner) : inner);
    OwnerHeap heap = new OwnerHeap(1 << 30, () -> 0, OwnerHeap.Portions.USUAL);
    services.put(
        hub, new SliceService(node, new PlanCache(node), heap, new Epochs(), new DiskClaims()));
    services.get(hub).serve();
  }

  private Transport mistaking(Transport inner) {
    return new ForwardingTransport() {
      @Override
      public Transport inner() {
        return inner;
      }

      @Override
      public void serve(Route route, Transport.Handler handler) {
        inner.serve(
            route,
            (caller, request) ->
                handler.answer(
                    caller, route.equals(SliceRoutes.JOIN) ? mistaken(request) : request));
      }
    };
  }

  private byte[] mistaken(byte[] request) {
    ByteReader in = SliceRoutes.reader(request);
    ByteWriter out = Versioned.writer(1).number(in.number());
    firstHubsMistake.apply(JoinTask.read(in)).write(out);
    return out.toBytes();
  }

  private SignatureContext contextOf(String name, Transport transport) {
    return new SignatureContext(
        transport,
        _ -> null,
        Disk.REAL,
        Stamps.of(name),
        folder.resolve(name),
        TIMING,
        0,
        1,
        new LiveRules(),
        ResultHeap.OF_THIS_NODE);
  }

  private List<Path> segmentFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String hub : HUBS) {
      files.addAll(filesOn(hub, "signatures-"));
    }
    return files;
  }

  private List<Path> filesOn(String hub, String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve(hub))) {
      return files.filter(it -> it.getFileName().toString().startsWith(prefix)).sorted().toList();
    }
  }
}
