package nearjoin.server.node;

import static nearjoin.net.transport.MemoryNetwork.Verdict.DELIVER;
import static nearjoin.net.transport.MemoryNetwork.Verdict.LOSE_REQUEST;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Dials;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Route;

/**
 * A cluster that is given a past, and a model of what it must hold. Every office has the same deed,
 * so the pairs show whether each was read. A call reaches an office only at its present address.
 */
final class AgedCluster implements AutoCloseable {
  private static final String DEED = "1";

  final TestCluster cluster;
  final Operator operator;
  final Random random;
  final List<String> voters = new ArrayList<>(List.of("a", "b", "c"));
  final List<String> plain = new ArrayList<>(List.of("d", "e", "f"));

  /** Offices that no other voter's run log reaches. */
  final Set<String> stalled = ConcurrentHashMap.newKeySet();

  private final Map<String, Address> addresses = new ConcurrentSkipListMap<>();

  /** By office, each record's deed. */
  private final Map<String, Map<String, Integer>> records = new TreeMap<>();

  private final Map<Long, Long> pairsByRun = new TreeMap<>();
  private final Map<Long, String> notesByRun = new TreeMap<>();
  private final Set<String> erased = new HashSet<>();
  private final List<String> losses = new ArrayList<>();
  private int lastNumber = 1;

  AgedCluster(Path folder, long seed) {
    random = new Random(seed);
    cluster = new TestCluster(folder, 6, 3);
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    offices().forEach(office -> addresses.put(office, new Address("localhost", 1)));
    cluster.network.intercept(this::route);
  }

  void found() throws Exception {
    cluster.up();
    for (String office : offices()) {
      write(office, DEED, 1);
    }
    persistently(
        () ->
            anyVoter()
                .changeSettings(
                    it ->
                        new Settings(
                            it.match(), it.nightly(), 100, it.deadlineSeconds(), it.protocol())));
    check();
  }

  /** Checks records, members, earlier results and verdicts, and then the next run. */
  void check() throws Exception {
    operator.awaitReady(offices());
    for (String office : offices()) {
      assertThat(cluster.node(office).store().position().records())
          .as("records at " + office)
          .isEqualTo(records.get(office).size());
      assertThat(records.get(office).keySet())
          .allMatch(id -> cluster.node(office).store().get(id).isPresent());
    }
    assertThat(operator.voters(any(voters))).containsExactlyInAnyOrderElementsOf(voters);
    assertThat(operator.members(any(voters)).stream().map(it -> it.office() + "@" + it.address()))
        .containsExactlyInAnyOrderElementsOf(
            offices().stream().map(office -> office + "@" + addresses.get(office)).toList());
    for (String voter : voters) {
      for (long run : pairsByRun.keySet()) {
        checkResult(voter, run);
      }
    }
    addPair();
    RunReport next = run();
    assertThat(next.facts().losses())
        .extracting(AcceptedLoss::office)
        .containsExactlyInAnyOrderElementsOf(losses);
  }

  void replaceVoter() throws Exception {
    String leaving = any(voters);
    handOn(leaving, any(plain));
    plain.add(leaving);
  }

  void handOn(String leaving, String joining) throws Exception {
    voters.remove(leaving);
    operator.replace(any(voters), leaving, joining);
    plain.remove(joining);
    voters.add(joining);
  }

  /** The newcomer's founding file has the members of that day. */
  void enrol() throws Exception {
    String office = "new" + ++lastNumber;
    addresses.put(office, new Address("localhost", 1));
    join(office);
    cluster.giveFoundingFile(office, operator.members(any(voters)));
    cluster.start(office);
    plain.add(office);
    write(office, DEED, 1);
  }

  void move() throws Exception {
    String office = any(offices());
    cluster.stop(office);
    giveNewAddress(office);
    join(office);
    cluster.start(office);
  }

  void retire() throws Exception {
    String office = any(plain);
    cluster.stop(office);
    retireStopped(office);
  }

  void retireStopped(String office) throws Exception {
    persistently(() -> anyVoter().retire(office));
    plain.remove(office);
    records.remove(office);
    losses.removeIf(office::equals);
  }

  void loseRecords() throws Exception {
    String office = any(plain);
    operator.loseRecords(any(voters), office);
    records.get(office).clear();
    losses.add(office);
    write(office, DEED, 1);
  }

  /** The office is back with only these records. */
  void acceptLoss(String office, Map<String, Integer> left) throws Exception {
    persistently(() -> anyVoter().acceptLoss(office, "Flood"));
    records.put(office, new TreeMap<>(left));
    losses.add(office);
  }

  /** A judged pair loses one of its records. */
  void erase() throws Exception {
    String id = addPair();
    long run = run().run();
    persistently(() -> Review.at(cluster, any(voters)).judge(id, "about " + id));
    String office =
        offices().stream().filter(it -> records.get(it).containsKey(id)).findAny().get();

    operator.erase(any(voters), office, id);

    records.get(office).remove(id);
    pairsByRun.merge(run, -1L, Long::sum);
    erased.add(id);
  }

  /** Returns the id of both records. */
  String addPair() throws Exception {
    int deed = ++lastNumber;
    write(any(voters), "pair" + deed, deed);
    write(any(plain), "pair" + deed, deed);
    return "pair" + deed;
  }

  void write(String office, String id, int deed) throws Exception {
    persistently(
        () -> {
          cluster.write(office, id, deed);
          return null;
        });
    records.computeIfAbsent(office, _ -> new TreeMap<>()).put(id, deed);
    persistently(
        () -> {
          cluster.node(office).awaitReported();
          return null;
        });
  }

  Map<String, Integer> recordsOf(String office) {
    return Map.copyOf(records.get(office));
  }

  void giveNewAddress(String office) {
    addresses.put(office, new Address("localhost", ++lastNumber));
  }

  Member member(String office) {
    String address = addresses.get(office).toString();
    return new Member(office, address, "http://localhost:1", voters.contains(office), true);
  }

  List<String> offices() {
    return Stream.concat(voters.stream(), plain.stream()).sorted().toList();
  }

  String any(List<String> offices) {
    return offices.get(random.nextInt(offices.size()));
  }

  @Override
  public void close() {
    cluster.close();
  }

  private RunReport run() throws Exception {
    RunReport report = operator.runAtMostTwice(any(voters));
    Map<Integer, Long> copies = new TreeMap<>();
    records.values().forEach(held -> held.values().forEach(it -> copies.merge(it, 1L, Long::sum)));
    pairsByRun.put(report.run(), copies.values().stream().mapToLong(n -> n * (n - 1) / 2).sum());
    assertThat(report.facts().pairs()).isEqualTo(pairsByRun.get(report.run()));
    if (notesByRun.isEmpty()) {
      notesByRun.put(report.run(), "saved");
      persistently(() -> Review.at(cluster, any(voters)).judge(DEED, "saved"));
    }
    return report;
  }

  private void checkResult(String voter, long run) throws Exception {
    Review review = persistently(() -> Review.at(cluster, voter, OptionalLong.of(run)));
    assertThat(review.pinned().result().summary().pairs())
        .as("pairs of run %d at %s", run, voter)
        .isEqualTo(pairsByRun.get(run));
    assertThat(erased).allMatch(id -> review.withId(id).length < 2);
    if (notesByRun.containsKey(run)) {
      assertThat(persistently(() -> review.noteOn(DEED))).contains(notesByRun.get(run));
    }
  }

  private void join(String office) throws Exception {
    String via = any(voters.stream().filter(it -> !it.equals(office)).toList());
    persistently(
        () -> {
          cluster.control(via).putMember(member(office));
          return null;
        });
  }

  private Control anyVoter() {
    return cluster.control(voters.getFirst());
  }

  private MemoryNetwork.Verdict route(String caller, String callee, Route route) {
    Peers peers = cluster.parts(caller).peers();
    boolean held =
        route.phase().equals("run-log") && (stalled.contains(caller) || stalled.contains(callee));
    return caller.equals(callee)
            || (!held
                && peers.address(callee).isPresent()
                && Dials.reach(peers, callee, addresses.get(callee)))
        ? DELIVER
        : LOSE_REQUEST;
  }
}
