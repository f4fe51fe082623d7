package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Retry;
import nearjoin.common.disk.Disk;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Change;
import nearjoin.records.store.Restore;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.query.Result;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.review.Verdicts;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed goes through all events in an order of its own. After each, a record is erased until
 * the receipt is complete, and every file of every node is searched for its words and for the note
 * on it. Takes {@code -Derased.seeds} and {@code -Dfirst.seed}.
 */
@SideBySide
class ErasedHistoriesTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");
  private static final Timing TIMING = Timing.of(Duration.ofMillis(500), Duration.ofSeconds(3));
  private static final Duration NO_DEADLINE = Duration.ofHours(1);
  private static final Pattern TO_DELETE = Pattern.compile("Delete (.*)\\.$");

  private enum Event {
    INTERRUPTED_ERASURE,
    INTERIM_RESULT,
    REPLACED_VOTER,
    RESTORED_OFFICE,
    RESTORED_VOTERS
  }

  /** The words are of its present version, of an earlier one, and of a note on it. */
  private record Target(String office, String id, List<String> words) {}

  @TempDir Path folder;
  private TestCluster cluster;
  private Random random;
  private final List<Target> erased = new ArrayList<>();

  static LongStream seeds() {
    long first = Long.getLong("first.seed", 1);
    return LongStream.range(first, first + Long.getLong("erased.seeds", 2));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noFileOfAnyNodeKeepsAnErasedWord(long seed) throws Exception {
    // Neighbouring seeds would otherwise begin alike.
    random = new Random(new Random(seed).nextLong());
    cluster =
        new TestCluster(folder.resolve("nodes"), OFFICES.size(), 3)
            .under(seed % 2 == 0 ? Protocol.POSTINGS : Protocol.SIGNATURES)
            .withTiming(TIMING)
            .up();
    fill();
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);

    for (Event event : events) {
      Target target = plant();
      switch (event) {
        case INTERRUPTED_ERASURE -> interruptErasure(target);
        case INTERIM_RESULT -> offerInterimResult(target, seed % 2 != 0);
        case REPLACED_VOTER -> replaceVoter();
        case RESTORED_OFFICE -> eraseAndRestoreOffice(target);
        case RESTORED_VOTERS -> eraseAndRestoreVoters(target);
      }
      eraseWholly(target);
      erased.add(target);
      assertNoFileHas(List.of(target), event);
    }

    cluster.completeRun(anyVoter());
    assertNoFileHas(erased, events);
  }

  /** A cluster of 200, and at each office enough text for its log to have a dictionary. */
  private void fill() throws Exception {
    for (String office : OFFICES) {
      List<Change> records = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        records.add(record("copy" + i, text("form", office + i)));
        records.add(record("long" + i, (office + i + "filler ").repeat(400)));
      }
      write(office, records);
    }
  }

  /** In the large cluster, or in a pair. */
  private Target plant() throws Exception {
    String id = "target" + erased.size();
    int at = random.nextInt(OFFICES.size());
    Target target =
        new Target(OFFICES.get(at), id, List.of(secretWord(), secretWord(), secretWord()));
    String stem = random.nextBoolean() ? "form" : id + "x";
    write(OFFICES.get((at + 1) % OFFICES.size()), List.of(record(id, text(stem, "partner"))));
    for (String word : target.words().subList(0, 2)) {
      write(target.office(), List.of(record(id, text(stem, word))));
      cluster.completeRun(anyVoter());
    }
    boolean onTheCluster = random.nextBoolean();
    persistently(() -> judge(target, onTheCluster));
    for (String word : target.words()) {
      assertThat(filesWith(word)).as("the search finds a word that is there").isNotEmpty();
    }
    assertThat(filesWith(target.words().getFirst()))
        .anyMatch(file -> file.startsWith(target.office() + "/mirror"));
    return target;
  }

  private long judge(Target target, boolean onTheCluster) throws Exception {
    Review review = Review.at(cluster, anyVoter());
    Result result = review.pinned().result();
    int[] pair = review.withId(target.id());
    int[] subject =
        onTheCluster ? review.cluster(result.clusters().numberOf(pair[0]).orElseThrow()) : pair;
    return review
        .verdicts()
        .put(subject, Review.duplicate("See " + target.words().getLast()), Verdicts.ANY, "ada");
  }

  /** Its calls are lost from some point on, and its voter then restarts. */
  private void interruptErasure(Target target) throws Exception {
    String voter = anyVoter();
    Retry.Request<ErasureReceipt> rest =
        persistently(
            () -> cluster.control(voter).eraser().begin(target.office(), target.id(), "ada"));
    AtomicInteger callsLeft = new AtomicInteger(random.nextInt(9));
    cluster.network.intercept(
        (_, _, route) ->
            route.phase().equals("erasures") && callsLeft.getAndDecrement() <= 0
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    assertThat(rest.make().complete()).isFalse();
    cluster.stop(voter);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    cluster.up();
  }

  /** The posting protocol has no interim results, so there the run only waits. */
  private void offerInterimResult(Target target, boolean isOffered) throws Exception {
    List<String> others = nonVoters();
    others.remove(target.office());
    cluster.stop(any(others));
    write(target.office(), List.of(record(target.id(), text("form", target.words().get(1)))));
    String voter = anyVoter();
    long run = cluster.startRun(voter, NO_DEADLINE);
    if (isOffered) {
      await(
          "an interim result is offered",
          () ->
              cluster
                  .node(voter)
                  .runLog()
                  .orElseThrow()
                  .read(it -> it.runs().interim().filter(one -> one.report().run() == run))
                  .isPresent());
      var _ = persistently(cluster.node(voter)::openInterim);
    }
    var _ = erase(target);
    cluster.up();
  }

  private void replaceVoter() throws Exception {
    String leaving = anyVoter();
    String joining = any(nonVoters());
    String via = voters().stream().filter(it -> !it.equals(leaving)).findFirst().orElseThrow();
    persistently(
        () -> {
          cluster.control(via).replaceVoter(leaving, joining);
          return true;
        });
    await("it has stepped down", () -> cluster.node(leaving).runLog().isEmpty());
    cluster.up();
  }

  /** From a backup that still has the record. */
  private void eraseAndRestoreOffice(Target target) throws Exception {
    String office = target.office();
    Path file = folder.resolve("office.backup");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    cluster.node(office).store().backup().writeTo(bytes);
    var _ = Backup.save(new ByteArrayInputStream(bytes.toByteArray()), Disk.REAL, file);
    eraseWholly(target);
    cluster.completeRun(anyVoter());

    cluster.stop(office);
    NodeContext parts = cluster.parts(office);
    new Restore(Disk.REAL, parts.stamp(), List.of(parts.storeFolder(), parts.mirror()))
        .from(file, Restore.Mode.REPLACE);
    cluster.start(office);
    persistently(() -> cluster.control(anyVoter()).acceptLoss(office, "Restored."));
    cluster.up();
    assertThat(filesWith(target.words().get(1))).isNotEmpty();
    if (random.nextBoolean()) {
      cluster.completeRun(anyVoter());
    }
  }

  /** From a backup that still has the record's pairs and the note. */
  private void eraseAndRestoreVoters(Target target) throws Exception {
    BackupArchive archive = new BackupArchive(folder.resolve("voters.zip"));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    persistently(() -> cluster.control(anyVoter()).backUpVoters()).writeTo(bytes);
    var _ = archive.save(new ByteArrayInputStream(bytes.toByteArray()), Disk.REAL);
    eraseWholly(target);

    List<String> voters = voters();
    voters.forEach(cluster::stop);
    for (String voter : voters) {
      for (String name : List.of("run-log", "results", "verdicts", "verdict-index", "entities")) {
        FileUtils.deleteDirectory(cluster.parts(voter).data().resolve(name).toFile());
      }
    }
    cluster.up();
    persistently(
        () -> {
          VoterRestore restore = cluster.control(voters.getFirst()).restoreVoters();
          archive.forEachFile(restore::take);
          restore.finish(archive.state(), false, List.of(), System.currentTimeMillis());
          return TestCluster.confirmMembers(cluster.control(voters.getFirst()));
        });
    cluster.up();
    assertThat(filesWith(target.words().getLast())).isNotEmpty();
  }

  /** As the manual says: repeats it, and deletes the folders that a receipt names. */
  private void eraseWholly(Target target) throws Exception {
    await(
        "the erasure is complete",
        () -> {
          ErasureReceipt receipt = erase(target);
          for (String reason : receipt.notReached().values()) {
            Matcher named = TO_DELETE.matcher(reason);
            if (named.find()) {
              for (String old : named.group(1).split(" and ", -1)) {
                FileUtils.deleteDirectory(Path.of(old).toFile());
              }
            }
          }
          return receipt.complete();
        });
  }

  private ErasureReceipt erase(Target target) throws Exception {
    String voter = voters().getFirst();
    return persistently(
        () -> cluster.control(voter).eraser().erase(target.office(), target.id(), "ada"));
  }

  private void assertNoFileHas(List<Target> targets, Object after) throws IOException {
    for (Target target : targets) {
      for (String word : target.words()) {
        assertThat(filesWith(word)).as("%s of %s after %s", word, target, after).isEmpty();
      }
    }
  }

  private List<String> filesWith(String word) throws IOException {
    return TextSearch.filesWith(word, folder.resolve("nodes"));
  }

  private List<String> voters() throws Exception {
    String running =
        OFFICES.stream().filter(it -> cluster.node(it) != null).findFirst().orElseThrow();
    return persistently(cluster.control(running)::members).stream()
        .filter(Member::voter)
        .map(Member::office)
        .toList();
  }

  private List<String> nonVoters() throws Exception {
    List<String> others = new ArrayList<>(OFFICES);
    others.removeAll(voters());
    return others;
  }

  private String anyVoter() throws Exception {
    return any(voters());
  }

  private String any(List<String> offices) {
    return offices.get(random.nextInt(offices.size()));
  }

  private String secretWord() {
    return random
        .ints(14, 'a', 'z' + 1)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private void write(String office, List<Change> records) throws Exception {
    persistently(
        () -> {
          cluster.node(office).requireWritable();
          return cluster.node(office).store().write(records);
        });
  }

  private static String text(String stem, String word) {
    return IntStream.range(0, 20)
        .mapToObj(at -> stem + at)
        .collect(Collectors.joining(" ", "", " " + word));
  }

  private static Change record(String id, String text) {
    String json = "{\"id\":\"%s\",\"text\":\"%s\"}".formatted(id, text);
    return Change.put(ValidRecord.parse(json.getBytes(UTF_8)));
  }
}
