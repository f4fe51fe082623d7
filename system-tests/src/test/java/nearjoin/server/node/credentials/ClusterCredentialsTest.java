package nearjoin.server.node.credentials;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.GivenUpCallTest;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Office a is the one voter. */
@SideBySide
class ClusterCredentialsTest {
  private static final Credential WRITER = new Credential("feed", Role.WRITER, "b");

  private final String secret = HashedCredential.newSecret();
  private final FaultyDisk disk = new FaultyDisk(1);
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 3, 1).withDisk("b", disk).up();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anOfficeThatIsCutOffStillKnowsItsWriterAfterARestart() throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    assertThat(persistently(() -> at("c").holderOf(secret))).isEmpty();
    cluster.stop("a");
    cluster.stop("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).contains(WRITER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutOffOfficeGoesByItsCopyForAWeek(boolean restarts) throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    cluster.stop("a");
    cluster.shiftClock(Duration.ofDays(6));
    if (restarts) {
      cluster.stop("b");
      cluster.start("b");
    }
    assertThat(at("b").holderOf(secret)).contains(WRITER);

    cluster.shiftClock(Duration.ofDays(2));
    assertThatThrownBy(() -> at("b").holderOf(secret)).hasMessageContaining("for 7 days");

    cluster.start("a");
    assertThat(persistently(() -> at("b").holderOf(secret))).contains(WRITER);
  }

  @Test
  void anOfficeThatWasDownLearnsOfBothChangesAtFirstUse() throws Exception {
    cluster.stop("b");
    assertThat(add(secret)).containsExactly("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).contains(WRITER);

    cluster.stop("b");
    assertThat(at("a").revoke("feed")).containsExactly("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).isEmpty();
  }

  @Test
  void theVoterKeepsTryingAnOfficeThatMissedARevocation() throws Exception {
    add(secret);
    cluster.network.intercept((_, _, route) -> lostIf(route.phase().equals("credentials")));
    assertThat(at("a").revoke("feed")).contains("b");
    assertThat(cluster.control("a").status().nodes().get(1).told()).isFalse();
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);

    await("b is told", () -> at("b").knownHolderOf(secret).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"cutoff", "position", "question", "check-in", "silence"})
  void anyContactWithAVoterShowsAMissedRevocation(String contact) throws Exception {
    add(secret);
    missRevocation();

    switch (contact) {
      case "cutoff" -> cluster.completeRun("a");
      case "position" -> cluster.write("b", "1", 1);
      case "silence" -> cluster.shiftClock(Duration.ofHours(7));
      default -> {
        cluster.shiftClock(Duration.ofMinutes(1));
        var _ =
            contact.equals("question")
                ? cluster.control("b").runs(1)
                : cluster.control("b").members();
      }
    }

    await("b has caught up", () -> at("b").knownHolderOf(secret).isEmpty());
  }

  @Test
  void anOfficeThatMissedItsRetirementChecksWhenItJoinsAgain() throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    Member member = cluster.control("a").members().get(1);
    cluster.isolate("b");
    cluster.control("a").retire("b");
    at("a").revoke("feed");
    // Only the roster that it is sent can make b ask.
    cluster.network.intercept(
        (caller, _, route) -> lostIf(caller.equals("b") && !route.phase().equals("credentials")));
    cluster.network.heal();

    await(
        "b has the new roster",
        () -> {
          cluster.control("a").putMember(member);
          return rosterAt("b").equals(rosterAt("a"));
        });

    assertThat(persistently(() -> at("b").holderOf(secret))).isEmpty();
  }

  private Roster rosterAt(String office) {
    return cluster.node(office).peering().roster().get();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVoterGoesOnTellingAnOfficeAfterARestart(boolean allUpgraded, @TempDir Path folder)
      throws Exception {
    cluster.close();
    cluster = new TestCluster(folder, 3, 1);
    if (allUpgraded) {
      GivenUpCallTest.startUpgraded(cluster);
    } else {
      List.of("a", "b").forEach(cluster::start);
    }
    await("b is told", () -> persistently(() -> add(secret)).isEmpty());
    missRevocation();
    cluster.stop("a");
    cluster.start("a");
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);

    await("b is told", () -> at("b").knownHolderOf(secret).isEmpty());
  }

  @Test
  void anotherVoterTellsAnOfficeOnceTheFirstIsGone(@TempDir Path folder) throws Exception {
    cluster.close();
    cluster = new TestCluster(folder, 4, 3);
    GivenUpCallTest.startUpgraded(cluster);
    Credential monitor = new Credential("watch", Role.MONITOR, null);
    persistently(() -> at("a").add(new HashedCredential(monitor, HashedCredential.hash(secret))));
    assertThat(persistently(() -> at("d").holderOf(secret))).isPresent();
    cluster.isolate("d");
    assertThat(persistently(() -> at("a").revoke("watch"))).contains("d");
    cluster.stop("a");
    cluster.network.heal();

    await("d is told", () -> at("d").knownHolderOf(secret).isEmpty());
    RunLog log = cluster.node("b").runLog().orElseThrow();
    await("it is logged", () -> !log.read(it -> it.credentials().debts().owed()).containsKey("d"));
  }

  @Test
  void anOfficeThatHasHeardNothingForAWhileChecksBeforeAWrite() throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    missRevocation();
    cluster.shiftClock(Duration.ofMinutes(1));

    at("b").refreshFor(secret);

    await("b has checked", () -> at("b").knownHolderOf(secret).isEmpty());
  }

  @Test
  void anOfficeThatMissedItsRetirementStopsServingOnceItsLinkIsBack() throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    cluster.isolate("b");
    cluster.control("a").retire("b");
    at("a").revoke("feed");
    cluster.shiftClock(Duration.ofMinutes(1));
    at("b").refreshFor(secret);
    assertThat(at("b").knownHolderOf(secret)).isPresent();

    cluster.network.heal();

    await("b knows", () -> catchThrowable(() -> at("b").knownHolderOf(secret)) != null);
    assertFails(ErrorCode.NOT_ALLOWED, "not a member", () -> at("b").holderOf(secret));
  }

  @Test
  void statusTellsAnOfficeWhatNoVoterRemembersOwingIt() throws Exception {
    await("b is told", () -> add(secret).isEmpty());
    RunLog log = cluster.node("a").runLog().orElseThrow();
    cluster.network.intercept((_, _, route) -> lostIf(route.phase().equals("credentials")));
    log.submit(new Entry.RevokeCredential("feed"));
    Map<String, Long> debts = log.read(state -> state.credentials().debts().owed());
    if (!debts.isEmpty()) {
      log.submit(new Entry.CredentialsDelivered(debts));
    }
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);

    cluster.control("a").status();

    await("b has caught up", () -> at("b").knownHolderOf(secret).isEmpty());
  }

  @Test
  void aChangeIsAuthorisedByTheRunLogAndNotByTheCopy() throws Exception {
    add(secret);
    missRevocation();

    assertThat(persistently(() -> at("b").confirmedHolderOf(secret))).isEmpty();
  }

  @Test
  void aVoterGoesByItsLogAfterItWasCutOff(@TempDir Path folder) throws Exception {
    try (TestCluster voters = new TestCluster(folder, 3, 3).up()) {
      HashedCredential held = new HashedCredential(WRITER, HashedCredential.hash(secret));
      persistently(() -> voters.node("a").credentials().add(held));
      voters.network.intercept((_, _, route) -> lostIf(route.phase().equals("credentials")));
      voters.isolate("c");
      ClusterCredentials cutOff = voters.node("c").credentials();
      assertFails(ErrorCode.NOT_READY, "cannot ask", () -> cutOff.holderOf("perhaps new"));
      persistently(() -> voters.node("a").credentials().revoke("feed"));
      assertFails(ErrorCode.NOT_READY, "", () -> cutOff.confirmedHolderOf(secret));
      voters.network.heal();

      await("c has the revocation", () -> cutOff.knownHolderOf(secret).isEmpty());
    }
  }

  @Test
  void aRevocationThatMetAFullDiskIsSavedOnceThereIsRoom() throws Exception {
    add(secret);
    disk.limitRoom(cluster.parts("b").data(), 0);
    assertThat(at("a").revoke("feed")).contains("b");
    assertThat(at("a").revoke("feed")).contains("b");
    await("b refuses it", () -> at("b").knownHolderOf(secret).isEmpty());
    disk.heal();
    await("b is told", () -> at("a").revoke("feed").isEmpty());

    cluster.stop("a");
    cluster.stop("b");
    cluster.start("b");

    assertThat(at("b").knownHolderOf(secret)).isEmpty();
  }

  @Test
  void aRosterThatMetAFullDiskCountsAsToldOnlyOnceItIsSaved() throws Exception {
    disk.limitRoom(cluster.parts("b").data(), 0);
    assertThat(cluster.control("a").revoke("abc")).contains("b");
    assertThat(cluster.control("a").revoke("abc")).contains("b");
    disk.heal();
    await("b is told", () -> cluster.control("a").revoke("abc").isEmpty());

    cluster.stop("a");
    cluster.stop("b");
    cluster.start("b");

    assertThat(cluster.parts("b").peers().isRevoked("abc")).isTrue();
  }

  @Test
  void aNewMonitorIsKnownRightAfterAWrongSecret() throws Exception {
    assertThat(persistently(() -> at("b").holderOf("wrong"))).isEmpty();
    Credential monitor = new Credential("watch", Role.MONITOR, null);
    at("a").add(new HashedCredential(monitor, HashedCredential.hash(secret)));

    assertThat(persistently(() -> at("b").holderOf(secret))).contains(monitor);
  }

  @Test
  void onlyATrueRepeatOfAnAdditionIsAnsweredAsDone() throws Exception {
    long end = Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
    String hash = HashedCredential.hash(secret);
    Credential admin = Credential.of("ada", Role.ADMIN, List.of(), end);
    at("a").add(new HashedCredential(admin, hash));
    at("a")
        .add(new HashedCredential(Credential.of("ada", Role.ADMIN, List.of(), end + 9000), hash));

    for (Credential other :
        List.of(
            Credential.of("ada", Role.AUDITOR, List.of("a"), end),
            Credential.of("ada", Role.ADMIN, List.of(), end + Duration.ofDays(1).toMillis()),
            Credential.of("ada", Role.ADMIN, List.of(), end - Duration.ofDays(1).toMillis()),
            Credential.of("alias", Role.ADMIN, List.of(), end))) {
      assertFails(ErrorCode.BAD_INPUT, "ada", () -> at("a").add(new HashedCredential(other, hash)));
    }
    assertThat(at("a").list()).containsExactly(admin);
  }

  @Test
  void theCredentialsStayWithinWhatAnOfficeCanFetch() throws Exception {
    List<String> offices = Collections.nCopies(300_000, "a");
    at("a").add(new HashedCredential(Credential.of("one", Role.AUDITOR, offices, null), "1"));
    HashedCredential second =
        new HashedCredential(Credential.of("two", Role.AUDITOR, offices, null), "2");

    assertFails(ErrorCode.OVER_LIMIT, "too many offices", () -> at("a").add(second));
    add(secret);
    await("b has fetched them", () -> at("b").knownHolderOf(secret).isPresent());
  }

  @Test
  void aNameHasOneSecretAndItsOfficeMustExist() throws Exception {
    add(secret);
    add(secret);
    assertThatThrownBy(() -> add("another")).hasMessageContaining("already has");
    HashedCredential stray = new HashedCredential(new Credential("x", Role.CLERK, "B"), "0");
    assertThatThrownBy(() -> at("a").add(stray)).hasMessageContaining("no office 'B'");
    assertThat(at("a").list()).containsExactly(WRITER);
  }

  private List<String> add(String withSecret) throws InterruptedException {
    return at("a").add(new HashedCredential(WRITER, HashedCredential.hash(withSecret)));
  }

  /** No announcement reaches b from now on. */
  private void missRevocation() throws InterruptedException {
    cluster.network.intercept(
        (_, _, route) -> lostIf(route.equals(CredentialCalls.CHANGED.route())));
    assertThat(at("a").revoke("feed")).contains("b");
  }

  private static Verdict lostIf(boolean lost) {
    return lost ? Verdict.LOSE_REQUEST : Verdict.DELIVER;
  }

  private ClusterCredentials at(String office) {
    return cluster.node(office).credentials();
  }
}
