package nearjoin.cluster.entities;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.cluster.log.EarlierLinks;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LinkCopy;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An upgraded voter copies the links from before cluster version 4 from their table into the run
 * log.
 */
@SideBySide
class LinkMigrationTest {
  @TempDir Path folder;
  private AuditedCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void linksAndTheirEntitiesStayAsTheyWere_andTheLinksThenOutlastAllTables() throws Exception {
    link("alone", "Renée's deed");
    link("gone", "");
    List<Link> before = upgrade();
    assertThat(before)
        .extracting(Link::state)
        .containsExactly(Link.State.ACTIVE, Link.State.DORMANT);
    var entity = cluster.get("entities?office=d&id=alone").path("items");

    run();

    assertThat(links()).isEqualTo(before);
    assertThat(cluster.get("entities?office=d&id=alone").path("items"))
        .hasSize(1)
        .isEqualTo(entity);
    assertCopied(before);
    assertThat(loseAllTables()).isEqualTo(new EntityStore.Loss(List.of(1L, 2L, 3L), null));
    run();
    assertThat(links()).isEqualTo(before);
  }

  @Test
  void alsoIfTheirFolderIsLostBeforeTheFirstRun() throws Exception {
    link("alone", "Renée's deed");
    List<Link> before = upgrade();
    try (EntityKeeper started = new EntityKeeper(store())) {
      TestCluster.await("the upgraded voter is ready", () -> started.obstacle().isEmpty());
    }
    cluster.nodes.stop("a");
    FileUtils.cleanDirectory(cluster.nodes.parts("a").entitiesFolder().toFile());
    cluster.nodes.up();
    var _ = cluster.nodes.leader();
    // The restart has made the copy again, from entries that cluster version 3 did not have.
    EarlierLinks.dropTheCopy(store().context().log());

    var _ = TestCluster.persistently(() -> store().acceptLoss());
    run();

    assertThat(links()).isEqualTo(before);
  }

  @Test
  void manyTakeOneRun_andTheirCopyFollowsLaterChanges() throws Exception {
    for (int number = 0; number < 410; number++) {
      link("r" + number, number == 1 || number == 408 ? "Tovaki" : "old");
    }
    for (String id : List.of("r1", "r2", "r407", "r408")) {
      cluster.put("d", id, "parcel", id);
    }
    List<Link> before = upgrade();
    run();
    assertCopied(before);

    String link = " links?office_a=c&id_a=d3&office_b=d&id_b=";
    for (String id : List.of("r0", "r409")) {
      cluster.call(cluster.secret, "DELETE" + link + id, "");
    }
    for (String id : List.of("r1", "r408")) {
      cluster.erase("d", id);
    }
    for (String id : List.of("r2", "r407")) {
      cluster.call(cluster.secret, "DELETE" + link + id, "");
      cluster.call(cluster.secret, "PUT" + link + id, "{'note':'new'}");
    }
    run();

    assertThat(links()).hasSize(406).filteredOn(it -> it.note().equals("new")).hasSize(2);
    assertCopied(links());
    assertThat(TextSearch.filesWith("Tovaki", folder)).isEmpty();
  }

  @Test
  void thoseWhoseNotesFillTheLogTakeSeveral() throws Exception {
    for (int number = 0; number < 300; number++) {
      link("r" + number, "地".repeat(2_500));
      if (number == 150) {
        run();
      }
    }
    List<Link> before = upgrade();

    run();
    assertThat(store().head().copiedLinks().whole()).isFalse();
    run();

    assertThat(links()).isEqualTo(before);
    assertCopied(before);
  }

  /** As cluster version 3 logged it: with no condition, and no versions of its records. */
  private void link(String id, String note) throws InterruptedException {
    Link.Ends ends = Link.Ends.of(new RecordName("c", "d3"), new RecordName("d", id));
    Link link = new Link(ends, "bea", Instant.ofEpochSecond(1_000), note, Link.State.WAITING);
    store().context().log().submit(new Entry.PutLink(link.encode(), null, 0));
  }

  private List<Link> upgrade() throws Exception {
    run();
    EarlierLinks.dropTheCopy(store().context().log());
    assertThat(store().head().copy()).isNull();
    return links();
  }

  private void assertCopied(List<Link> links) throws InterruptedException {
    LinkCopy copy = store().head().copiedLinks();
    assertThat(copy.whole()).isTrue();
    assertThat(withoutStates(copy.links().all()))
        .containsExactlyInAnyOrderElementsOf(withoutStates(links));
    assertThat(store().head().links()).isEmpty();
  }

  private static List<Link> withoutStates(List<Link> links) {
    return links.stream().map(it -> it.in(Link.State.WAITING)).toList();
  }

  private EntityStore.Loss loseAllTables() throws Exception {
    Collection<String> tables = store().head().tables().values();
    cluster.nodes.stop("a");
    for (String digest : tables) {
      Files.delete(cluster.nodes.parts("a").entitiesFolder().resolve(PagedStore.fileName(digest)));
    }
    cluster.nodes.up();
    return TestCluster.persistently(() -> store().acceptLoss());
  }

  private void run() throws Exception {
    cluster.nodes.completeRun("a");
  }

  private List<Link> links() throws InterruptedException {
    return new LinkBook(store()).all().all();
  }

  private EntityStore store() {
    return cluster.nodes.control("a").entities();
  }
}
