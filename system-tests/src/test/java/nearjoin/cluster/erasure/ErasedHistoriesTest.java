package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.VoterRestore;
import nearjoin.cluster.erasure.DiskScan.Decoded;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Retry;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.entities.Link;
import nearjoin.join.AnswerSpool;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Restore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.TokenDigest;
import nearjoin.results.query.Result;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.review.EntityLinks;
import nearjoin.server.review.PairName;
import nearjoin.server.review.ShownRecords;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed goes through all events in an order of its own. After each, a record is erased until
 * the receipt is complete, and every file of every node is searched for its words, notes, id,
 * signatures and digests. Each of those must have been found before. Takes {@code -Derased.seeds}
 * and {@code -Dfirst.seed}.
 */
@SideBySide
class ErasedHistoriesTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d", "e");
  private static final Timing TIMING = Timing.of(Duration.ofMillis(500), Duration.ofSeconds(3));
  private static final Duration NO_DEADLINE = Duration.ofHours(1);
  private static final Pattern TO_DELETE = Pattern.compile("Delete (.*)\\.$");

  private static final int STEM_TOKENS = 40;

  /** No record but the one to be erased has so many. */
  private static final int TARGET_TOKENS = STEM_TOKENS + 2;

  /** Where the manual's table "What stays" leaves the id, besides the run log. */
  private static final Set<String> FORMATS_WITH_IDS = Set.of("verdicts", "result segment");

  private enum Owners {
    OFFICES_WITH_POSTINGS,
    OFFICES,
    HUBS_WITH_STANDBYS,
    HUBS_WITH_SLICES
  }

  private enum Event {
    COMPACTED_STORE,
    ABSENT_OWNER,
    EMPTIED_OWNER,
    INTERRUPTED_ERASURE,
    INTERIM_RESULT,
    REPLACED_VOTER,
    RESTORED_OFFICE,
    RESTORED_VOTERS
  }

  /** The words are of an earlier version, its present one, a link's note and a verdict's. */
  private record Target(String office, String id, String stem, List<String> words) {
    String textOf(int version) {
      return text(stem, words.get(version) + " also" + words.get(version));
    }

    int digestOf(int version) {
      return TokenDigest.of(
          new Tokeniser(MatchSettings.DEFAULT)
              .tokenise(parse(id, textOf(version)).fields())
              .tokens());
    }
  }

  @TempDir Path folder;
  private final Map<Target, List<String>> judgedDigests = new HashMap<>();
  private TestCluster cluster;
  private Random random;
  private Owners owners;
  private boolean hasRun;
  private List<String> hubs = List.of();
  private final List<Target> erased = new ArrayList<>();

  static LongStream seeds() {
    long first = Long.getLong("first.seed", 1);
    return LongStream.range(first, first + Long.getLong("erased.seeds", Owners.values().length));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noFileOfAnyNodeKeepsMoreThanTheManualLists(long seed) throws Exception {
    start(seed);
    eraseAfterEach(shuffledEvents());
  }

  /** Only the first erasure differs: its record is linked twice, and came in a later run. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norIfTheFirstRunHadNoRecordThatIsErased(long seed) throws Exception {
    start(seed);
    completeRun();
    eraseAfterEach(shuffledEvents().subList(0, 1));
  }

  private void start(long seed) throws Exception {
    // Neighbouring seeds would otherwise begin alike.
    random = new Random(new Random(seed).nextLong());
    owners = Owners.values()[Math.floorMod(seed, Owners.values().length)];
    cluster =
        new TestCluster(nodes(), OFFICES.size(), 3)
            .under(hasSignatures() ? Protocol.SIGNATURES : Protocol.POSTINGS)
            .withTiming(TIMING);
    if (owners == Owners.HUBS_WITH_STANDBYS || owners == Owners.HUBS_WITH_SLICES) {
      hubs = List.of("hub-0", "hub-1", "hub-2");
      cluster.withHubs(hubs.size(), 0);
    }
    if (owners == Owners.HUBS_WITH_SLICES) {
      cluster.withOneCellOn(hubs.size());
    }
    cluster.up();
    fill();
  }

  private List<Event> shuffledEvents() {
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    return events;
  }

  private void completeRun() throws Exception {
    cluster.completeRun(anyVoter());
    hasRun = true;
  }

  private void eraseAfterEach(List<Event> events) throws Exception {
    for (Event event : events) {
      Target target = plant();
      List<String> indexes = hasSignatures() ? buildIndexesOfChecks(target) : List.of();
      switch (event) {
        case COMPACTED_STORE -> deleteAndCompact(target);
        case ABSENT_OWNER -> eraseWithoutAnOwner(target);
        case EMPTIED_OWNER -> emptyAnOwner();
        case INTERRUPTED_ERASURE -> interruptErasure(target);
        case INTERIM_RESULT -> offerInterimResult(target, hasSignatures());
        case REPLACED_VOTER -> replaceVoter();
        case RESTORED_OFFICE -> eraseAndRestoreOffice(target);
        case RESTORED_VOTERS -> eraseAndRestoreVoters(target);
      }
      eraseWholly(target);
      erased.add(target);
      assertThat(assertNoFileHas(List.of(target), event).withBatchesOf(target.office())).isEmpty();
      await(
          "the indexes of checks are unmapped",
          () -> Collections.disjoint(indexes, DiskScan.namelessFiles(nodes())));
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
    String stem = random.nextBoolean() ? "form" : "stem" + erased.size() + "x";
    Target target =
        new Target(OFFICES.get(at), id, stem, Stream.generate(this::secretWord).limit(4).toList());
    write(
        OFFICES.get((at + 1) % OFFICES.size()),
        List.of(record(partnerId(), text(stem, "partner"))));
    for (int version = 0; version < 2; version++) {
      write(target.office(), List.of(record(id, target.textOf(version))));
      // Nothing can be linked before the cluster's first run.
      if (hasRun) {
        persistently(() -> link(target));
      }
      completeRun();
    }
    boolean onTheCluster = random.nextBoolean();
    persistently(() -> judge(target, onTheCluster));
    await("its verdict has digests", () -> !digestsInTheVerdictOn(target).isEmpty());
    judgedDigests.put(target, digestsInTheVerdictOn(target));
    assertScanFinds(target);
    return target;
  }

  /** As the scan's texts would have them. */
  private List<String> digestsInTheVerdictOn(Target target) throws Exception {
    VerdictView view = persistently(() -> cluster.control(anyVoter()).verdicts().view());
    return view.anchorsAfter(0)
        .boxed()
        .flatMap(anchor -> view.anchoredAt(anchor).stream())
        .map(history -> history.events().stream().map(VerdictHistory.Numbered::event).toList())
        .filter(
            events ->
                events.stream()
                    .flatMap(it -> Stream.ofNullable(it.verdict()))
                    .anyMatch(it -> it.note().contains(target.words().getLast())))
        .flatMap(events -> events.stream().flatMap(it -> it.facts().stream()))
        .flatMap(
            fact ->
                switch (fact) {
                  case Fact.Digest it -> Stream.of(it.value());
                  case Fact.ByField it -> it.values().values().stream();
                  case Fact.Texts it -> it.digests().values().values().stream();
                  default -> Stream.<Long>empty();
                })
        .map(digest -> new ByteWriter().fixed(digest, Long.BYTES).toBytes())
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).toLowerCase(Locale.ROOT))
        .toList();
  }

  private void assertScanFinds(Target target) throws Exception {
    DiskScan scan = DiskScan.of(nodes());
    for (String word : target.words()) {
      assertThat(scan.withText(word)).as("the search finds a word that is there").isNotEmpty();
    }
    for (String digest : judgedDigests.get(target)) {
      assertThat(scan.withText(digest)).as("and a verdict's digest").isNotEmpty();
    }
    assertThat(scan.withText(target.words().getFirst()))
        .anyMatch(file -> file.path().startsWith(target.office() + "/mirror"));
    assertThat(scan.withText(target.id()))
        .extracting(Decoded::format)
        .contains("result segment", "entity segment", "entity links");
    if (target.stem().equals("form")) {
      assertThat(scan.withText(target.words().get(1)))
          .extracting(Decoded::format)
          .contains("result blocks");
    } else {
      assertThat(scan.withDigest(target.digestOf(1))).isNotEmpty();
    }
    if (hasSignatures()) {
      await(
          "its signature is on an owner, and on any second hub",
          () -> holdersOfTheSignature().size() >= (hubs.isEmpty() ? 1 : 2));
    }
  }

  private List<String> holdersOfTheSignature() throws IOException {
    String place = owners == Owners.HUBS_WITH_SLICES ? "/slice-" : "/cell-";
    return DiskScan.of(nodes()).withSignatureOf(TARGET_TOKENS).stream()
        .map(Decoded::path)
        .filter(path -> path.contains(place))
        .map(path -> path.substring(0, path.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> buildIndexesOfChecks(Target target) throws Exception {
    byte[] draft = parse("draft", target.textOf(1)).fields();
    String asker = any(OFFICES.stream().filter(it -> !it.equals(target.office())).toList());
    await(
        "a check finds it",
        () -> {
          try (AnswerSpool answers =
              persistently(() -> cluster.node(asker).check(List.of(draft))).answers()) {
            return answers.getFirst().partners().stream()
                .anyMatch(it -> it.id().equals(target.id()));
          }
        });
    List<String> indexes =
        DiskScan.namelessFiles(nodes()).stream()
            .filter(it -> it.contains("/lookup-") || it.contains("/answers-"))
            .toList();
    assertThat(indexes).isNotEmpty();
    return indexes;
  }

  private Link link(Target target) throws Exception {
    String voter = voters().getFirst();
    var review =
        nearjoin.server.review.Review.of(
            Review.at(cluster, voter).pinned(),
            cluster.control(voter),
            Credential.of("ada", Role.AUDITOR, List.of(), null));
    return new EntityLinks(review)
        .put(
            new PairName(target.office(), target.id(), "a", "long0", ""),
            "See " + target.words().get(2),
            new ShownRecords(review, List::of));
  }

  /** The store then has no trace of it, but the owners have not heard of its deletion. */
  private void deleteAndCompact(Target target) throws Exception {
    write(target.office(), List.of(Change.delete(target.id())));
    RecordStore store = cluster.node(target.office()).store();
    Random filler = new Random(random.nextLong());
    for (int version = 0; version < 40; version++) {
      String text = filler.longs(8000).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
      write(target.office(), List.of(record("churn", text)));
    }
    write(target.office(), List.of(Change.delete("churn")));
    assertThat(store.retainFrom(store.position())).isTrue();
    assertThat(store.deadVersionsOf(target.id())).isZero();
  }

  /** It returns with the signature, and takes part in a run before the erasure is repeated. */
  private void eraseWithoutAnOwner(Target target) throws Exception {
    cluster.stop(anyOwner());
    assertThat(erase(target).complete()).isFalse();
    cluster.up();
    cluster.completeRun(anyVoter());
  }

  /** Its copies are being made again as the erasure begins. */
  private void emptyAnOwner() throws Exception {
    String owner = anyOwner();
    cluster.stop(owner);
    FileUtils.deleteDirectory(cluster.parts(owner).workFolder().toFile());
    cluster.up();
    var _ = cluster.startRun(anyVoter(), NO_DEADLINE);
  }

  private String anyOwner() throws Exception {
    return any(hasSignatures() ? holdersOfTheSignature() : nonVoters());
  }

  private long judge(Target target, boolean onTheCluster) throws Exception {
    Review review = Review.at(cluster, anyVoter());
    Result result = review.pinned().result();
    int[] pair =
        Stream.of(target.id(), partnerId())
            .flatMapToInt(it -> IntStream.of(review.withId(it)))
            .sorted()
            .toArray();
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
    write(
        target.office(),
        List.of(
            record(
                target.id(),
                new Target(target.office(), target.id(), "form", target.words()).textOf(1))));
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
    String voter =
        voters().stream().filter(it -> cluster.node(it) != null).findFirst().orElseThrow();
    return persistently(
        () -> cluster.control(voter).eraser().erase(target.office(), target.id(), "ada"));
  }

  private DiskScan assertNoFileHas(List<Target> targets, Object after) throws IOException {
    DiskScan scan = DiskScan.of(nodes());
    for (Target target : targets) {
      String of = " of %s after %s, with %s".formatted(target, after, owners);
      for (String word : target.words()) {
        assertThat(scan.withText(word)).as(word + of).isEmpty();
      }
      assertThat(scan.withText(target.id()))
          .as("the id" + of)
          .allMatch(
              it -> FORMATS_WITH_IDS.contains(it.format()) || it.path().contains("/run-log/"));
      assertThat(scan.withSignatureOf(TARGET_TOKENS)).as("signatures" + of).isEmpty();
      for (String digest : judgedDigests.get(target)) {
        assertThat(scan.withText(digest)).as("a verdict's digest" + of).isEmpty();
      }
      for (int version = 0; version < 2; version++) {
        assertThat(scan.withDigest(target.digestOf(version))).as("digests" + of).isEmpty();
      }
    }
    return scan;
  }

  private List<Decoded> filesWith(String word) throws IOException {
    return DiskScan.of(nodes()).withText(word);
  }

  private Path nodes() {
    return folder.resolve("nodes");
  }

  private boolean hasSignatures() {
    return owners != Owners.OFFICES_WITH_POSTINGS;
  }

  private String partnerId() {
    return "partner" + erased.size();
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
    return IntStream.range(0, STEM_TOKENS)
        .mapToObj(at -> stem + at)
        .collect(Collectors.joining(" ", "", " " + word));
  }

  private static Change record(String id, String text) {
    return Change.put(parse(id, text));
  }

  private static ValidRecord parse(String id, String text) {
    String json = "{\"id\":\"%s\",\"text\":\"%s\"}".formatted(id, text);
    return ValidRecord.parse(json.getBytes(UTF_8));
  }
}
