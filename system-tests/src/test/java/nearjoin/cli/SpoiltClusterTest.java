package nearjoin.cli;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Folders;
import nearjoin.common.json.Json;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Upgrades the clusters that {@code scripts/spoilt-fixture} had release 0.4.0 spoil. */
@Timeout(180)
class SpoiltClusterTest extends StoredCluster {
  private static final List<String> VOTERS = List.of("office-0000", "office-0001", "office-0002");

  /** Four offices make six pairs of offices. Each has three deeds, and some copies of one text. */
  private static int pairsWith(int copies) {
    return 6 * (3 + copies * copies);
  }

  @Test
  void votersThatWereSplitStopAndAgreeOnceTheRunbookIsFollowed() throws Exception {
    unpack(Path.of("system-tests/src/test/resources/spoilt/split.tar.xz"));
    for (int office = 0; office < 4; office++) {
      start(config("office-000" + office));
    }

    await(
        "a voter has stopped",
        () -> {
          // Only a read compares the states.
          Parallel.askEach(VOTERS.subList(0, 1), _ -> nodes.getFirst().control().settings());
          return !differing().isEmpty();
        });
    // Both followers compare the same barrier, but not at the same moment.
    Parallel.askEach(VOTERS, voter -> nodes.get(VOTERS.indexOf(voter)).control().settings());
    List<String> stopped = differing();
    String odd =
        VOTERS.stream()
            .filter(it -> stopped.contains(it) == (stopped.size() == 1))
            .findAny()
            .orElseThrow();
    for (String voter : Set.copyOf(Stream.concat(stopped.stream(), Stream.of(odd)).toList())) {
      stop(voter);
    }
    Folders.delete(config(odd).data().resolve("run-log"));
    for (String voter : VOTERS) {
      if (!servers.containsKey(voter)) {
        start(config(voter));
      }
    }

    await("the nodes are ready", () -> nodes.stream().allMatch(Node::isReady));
    theNextRunHas(pairsWith(12));
    // Those that only the emptied voter held stay in the folder that an operator moves away.
    for (String id : List.of("deed1", "deed2", "deed3")) {
      Set<String> shown = new HashSet<>();
      for (String voter : VOTERS) {
        shown.add(noteAt(voter, latestRun(voter), id));
      }
      assertThat(shown).hasSize(1).isSubsetOf("On " + id, "");
    }
  }

  private List<String> differing() {
    return nodes.stream()
        .filter(it -> it.problem().orElse("").contains("differs from the leader's"))
        .map(Node::office)
        .toList();
  }

  @Test
  void aClusterWhoseRunsWentWrongIsExactAgainAndKeepsEveryVerdict() throws Exception {
    upgrade("wrong");

    theNextRunHas(pairsWith(13));
    everyVoterShowsTheVerdicts();
  }

  /**
   * All voters have restarted, and the only other member is away. So like any change, these wait
   * for an admin's trust, but not for that office or its upgrade.
   */
  @Test
  void verdictsThatTheReplayRefusesDoNotWaitForTheLastOffice() throws Exception {
    upgrade("wrong", VOTERS.size());
    for (Node voter : nodes) {
      assertThat(voter.runLog().orElseThrow().whyUnwitnessed().orElseThrow()).contains("trust");
    }
    for (Node voter : nodes) {
      voter.control().trustThisVoter();
    }

    for (Node voter : nodes) {
      await(
          voter.office() + " holds all three verdicts",
          () ->
              voter
                  .runLog()
                  .orElseThrow()
                  .read(
                      state ->
                          state.verdictLog().head().serial() >= 3
                              && state.displacedVerdicts().all().isEmpty()));
    }
    assertThat(nodes.getFirst().control().status().clusterVersion()).isOne();
  }

  /** Release 0.4.0 has deleted the results that should have been kept. */
  @Test
  void statusNamesALatestResultThatIsGoneUntilARunHasTakenItsPlace() throws Exception {
    upgrade("wrong", VOTERS.size());
    assertThat(get(VOTERS.getFirst(), "/v1/status")).contains("No voter has the result of run 18");

    start(config("office-0003"));
    for (String voter : VOTERS) {
      await(voter + " has a later run", () -> latestRun(voter) > 18);
      assertThat(get(voter, "/v1/pairs").lines()).hasSize(1 + pairsWith(13));
    }
    assertThat(get(VOTERS.getFirst(), "/v1/status")).doesNotContain("No voter has");
    everyVoterShowsTheVerdicts();
  }

  private int latestRun(String voter) throws Exception {
    return Json.MAPPER.readTree(get(voter, "/v1/runs/latest")).path("run").asInt();
  }

  private static String pairOf(String id) {
    return "office_a=office-0000&id_a=%1$s&office_b=office-0001&id_b=%1$s".formatted(id);
  }

  private void upgrade(String name, int offices) throws Exception {
    unpack(Path.of("system-tests/src/test/resources/spoilt", name + ".tar.xz"));
    for (int office = 0; office < offices; office++) {
      start(config("office-000" + office));
    }
    await("the nodes are ready", () -> nodes.stream().allMatch(Node::isReady));
  }

  private void upgrade(String name) throws Exception {
    upgrade(name, 4);
    await("the version has risen", () -> nodes.getFirst().control().status().clusterVersion() > 1);
  }

  private void theNextRunHas(int pairs) throws Exception {
    String url = "http://127.0.0.1:" + servers.get(VOTERS.getFirst()).port();
    Cli.run("run", "--url", url, "--credential-file", folder.resolve("admin.token")).succeeded();
    for (String voter : VOTERS) {
      assertThat(get(voter, "/v1/pairs").lines()).hasSize(1 + pairs);
    }
  }

  /** One that only some voters held comes back within moments. */
  private void everyVoterShowsTheVerdicts() throws Exception {
    for (String voter : VOTERS) {
      int run = latestRun(voter);
      for (String id : List.of("deed1", "deed2", "deed3")) {
        await(
            voter + " shows the verdict on " + id, () -> noteAt(voter, run, id).equals("On " + id));
      }
    }
  }

  private String noteAt(String voter, int run, String id) throws Exception {
    return Json.MAPPER
        .readTree(get(voter, "/v1/verdicts?run=" + run + "&" + pairOf(id)))
        .at("/verdict/note")
        .asText();
  }
}
