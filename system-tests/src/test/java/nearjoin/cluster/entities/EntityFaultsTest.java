package nearjoin.cluster.entities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import nearjoin.cluster.backup.BackupArchive;
import nearjoin.cluster.backup.BackupContents;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.common.disk.Containment;
import nearjoin.entities.EntityManifest;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.store.HistoryDigest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids and links on an only voter that loses files, or erases a record. */
@SideBySide
class EntityFaultsTest {
  private static final String LINK = "links?office_a=d&id_a=alone&office_b=c&id_b=d3";

  @TempDir Path folder;
  private AuditedCluster cluster;
  private TestCluster nodes;

  @BeforeEach
  void start() throws Exception {
    cluster = new AuditedCluster(folder);
    nodes = cluster.nodes;
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** A voter that goes back to a snapshot finds the same log, and publishes the same run again. */
  @Test
  void noTwoPublicationsShareAnIssuer() throws Exception {
    nodes.completeRun("a");
    assertThat(store().ofRun(2).orElseThrow().cursor().issuer())
        .isNotEqualTo(store().ofRun(1).orElseThrow().cursor().issuer());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptedLossKeepsTheLinks(boolean withTheirFile) throws Exception {
    call("PUT " + LINK, "{'note':'wrong'}");
    nodes.completeRun("a");
    call("DELETE " + LINK, "");
    call("PUT links?office_a=d&id_a=alone&office_b=d&id_b=007", "{'note':'right'}");
    nodes.completeRun("a");
    EntityManifest latest = store().latest().orElseThrow().manifest();
    Set<String> lost = new HashSet<>(latest.files());
    lost.removeAll(store().ofRun(2).orElseThrow().manifest().files());
    lost.removeIf(it -> !withTheirFile && it.equals(latest.links()));

    assertThat(acceptLossOf(lost)).isEqualTo(new EntityStore.Loss(List.of(3L), null));

    assertThat(new LinkBook(store()).all().all()).extracting(Link::note).containsExactly("right");
    nodes.completeRun("a");
    assertThat(new LinkBook(store()).all().all())
        .extracting(Link::note, Link::state)
        .containsExactly(tuple("right", Link.State.ACTIVE));
    EntityTable table = store().latest().orElseThrow();
    assertThat(table.of(new RecordName("d", "alone")))
        .isEqualTo(table.of(new RecordName("d", "007")))
        .isNotEqualTo(table.of(new RecordName("c", "d3")));
  }

  @Test
  void soDoesTheLossOfAllTables_butNotTheLinksOfAnErasedRecord() throws Exception {
    call("PUT " + LINK, "{'note':'Tovaki'}");
    call("PUT links?office_a=d&id_a=alone&office_b=d&id_b=007", "{'note':'right'}");
    nodes.completeRun("a");
    cluster.erase("c", "d3");
    assertThat(TextSearch.filesWith("Tovaki", folder)).isEmpty();

    assertThat(acceptLossOf(Set.copyOf(store().head().tables().values())))
        .isEqualTo(new EntityStore.Loss(List.of(1L, 2L), null));

    nodes.completeRun("a");
    assertThat(store().latest().orElseThrow().links().all())
        .extracting(Link::note, Link::state)
        .containsExactly(tuple("right", Link.State.ACTIVE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLinkThatArrivesAfterItsRecordsErasureLeavesNoNote(boolean forAClient) throws Exception {
    Link link =
        new Link(
            Link.Ends.of(new RecordName("d", "alone"), new RecordName("c", "d3")),
            "ada",
            Instant.EPOCH,
            "Tovaki",
            Link.State.WAITING);
    Entry put = new Entry.PutLink(link.encode(), store().head().version(), 0);
    Entry late =
        forAClient ? new Entry.ForClient(new ClientCall.Origin(null, 0, null), 0, put) : put;
    cluster.erase("d", "alone");

    assertThatThrownBy(() -> store().context().log().submit(late))
        .hasMessageContaining("changed meanwhile");
    assertThat(TextSearch.filesWith("Tovaki", folder)).isEmpty();
  }

  @Test
  void theNoteOfAWithdrawnLinkGoesWithARecordThatIsLongGone() throws Exception {
    call("PUT " + LINK, "{'note':'Tovaki'}");
    call("DELETE " + LINK, "");
    cluster.delete("d", "alone");
    cluster.delete("d", "007");
    nodes.completeRun("a");
    RecordStore office = nodes.node("d").store();
    assertThat(office.retainFrom(office.position())).isTrue();
    assertThat(TextSearch.filesWith("Tovaki", folder)).isNotEmpty();

    assertThat(nodes.control("a").eraser().erase("d", "alone", "root").versions()).isZero();

    assertThat(TextSearch.filesWith("Tovaki", folder)).isEmpty();
  }

  /** As after a loss at its office, which then has no trace of the record either. */
  @Test
  void anErasureFindsALinkThatOnlyTheRunLogHas() throws Exception {
    Link.Ends ends = Link.Ends.of(new RecordName("d", "lost"), new RecordName("c", "d3"));
    Link link = new Link(ends, "ada", Instant.EPOCH, "Tovaki", Link.State.WAITING);
    store().context().log().submit(new Entry.PutLink(link.encode(), store().head().version(), 0));
    nodes.completeRun("a");
    var _ = acceptLossOf(Set.copyOf(store().head().tables().values()));

    cluster.erase("d", "lost");

    assertThat(new LinkBook(store()).all().all()).isEmpty();
    assertThat(TextSearch.filesWith("Tovaki", folder)).isEmpty();
  }

  @Test
  void noErasureIsCompleteWhileALostTableMayNameItsRecord() throws Exception {
    nodes.completeRun("a");
    lose(Set.copyOf(store().head().tables().values()));

    assertThat(
            TestCluster.persistently(() -> nodes.control("a").eraser().erase("d", "lost", "root"))
                .notReached())
        .asString()
        .contains("accept-loss");
  }

  @Test
  void aBackupGoesOnWithoutLostEntitiesAndReplacesNoneThatHasThem(@TempDir Path backups)
      throws Exception {
    Operator before = new Operator(nodes, backups.resolve("before.zip"));
    Operator after = new Operator(nodes, backups.resolve("after.zip"));
    // A first table would simply be built again.
    nodes.completeRun("a");
    before.backUp("a");
    lose(Set.copyOf(store().head().tables().values()));
    long run = nodes.completeRun("a").run();

    assertThatCode(() -> after.backUp("a")).doesNotThrowAnyException();

    BackupContents backup = BackupContents.of(new BackupArchive(after.backupFile()));
    assertThat(backup.compareWith(before.backupFile(), HistoryDigest::new))
        .isEqualTo(Containment.UNKNOWN);
    assertThat(backup.compareWith(after.backupFile(), HistoryDigest::new))
        .isEqualTo(Containment.PROVEN);
    after.emptyDataDisks(List.of("a"));
    after.restore("a");
    assertThatThrownBy(() -> nodes.control("a").restoreVoters().awaitCopies(Duration.ofMinutes(1)))
        .hasMessageContaining("accept-loss");
    var _ = TestCluster.persistently(() -> store().acceptLoss());
    after.restore("a");
    assertThat(nodes.control("a").restoreVoters().awaitCopies(Duration.ofMinutes(1))).isTrue();
    assertThat(nodes.control("a").latestComplete().orElseThrow().run()).isEqualTo(run);
  }

  @Test
  void norOneWhoseRunsAreNoLongerKept(@TempDir Path backups) throws Exception {
    Operator before = new Operator(nodes, backups.resolve("before.zip"));
    Operator after = new Operator(nodes, backups.resolve("after.zip"));
    nodes.completeRun("a");
    before.backUp("a");
    Set<String> saved = Set.copyOf(store().head().tables().values());
    while (store().head().tables().values().stream().anyMatch(saved::contains)) {
      nodes.completeRun("a");
    }
    after.backUp("a");
    assertThat(
            BackupContents.of(new BackupArchive(after.backupFile()))
                .compareWith(before.backupFile(), HistoryDigest::new))
        .isEqualTo(Containment.PROVEN);

    lose(Set.copyOf(store().head().tables().values()));
    Operator lacking = new Operator(nodes, backups.resolve("lacking.zip"));
    lacking.backUp("a");

    assertThat(
            BackupContents.of(new BackupArchive(lacking.backupFile()))
                .compareWith(before.backupFile(), HistoryDigest::new))
        .isEqualTo(Containment.UNKNOWN);
  }

  private EntityStore.Loss acceptLossOf(Set<String> files) throws Exception {
    lose(files);
    return TestCluster.persistently(() -> store().acceptLoss());
  }

  private void lose(Set<String> files) throws Exception {
    nodes.stop("a");
    for (String digest : files) {
      Files.delete(nodes.parts("a").entitiesFolder().resolve(PagedStore.fileName(digest)));
    }
    nodes.up();
  }

  private EntityStore store() {
    return nodes.control("a").entities();
  }

  private void call(String call, String body) throws Exception {
    cluster.call(cluster.secret, call, body);
  }
}
