package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.simulation.InMemoryIfRoomy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteCopyShareTest {
  /** The rig has no voters, so it shows the copies' part of the excess over a tenth. */
  @Test
  void copiesAtTwoSitesShareOneLimit(@TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    Workload workload = new Workload(WorkloadSpec.of(100_000, 2, Profile.CLUSTERS, 1));
    List<String> offices = workload.offices();
    try (SignatureRig rig = new SignatureRig(folder, offices, 1, 1)) {
      IntStream.range(0, 5).forEach(hub -> rig.addHub("hub-" + hub, "site-" + hub % 2));
      rig.runs.copiesAtTwoSites = true;
      load(workload, rig);
      rig.awaitPublished(rig.begin(false));
      SignatureJoin head = rig.join(rig.runs.standing.owners().getFirst());
      rig.await(
          "the copies end or are put off",
          () ->
              head.copies().lacking().isEmpty()
                  || head.copies().lacking().toString().contains("a tenth of the data"));

      long data = rig.stores.values().stream().mapToLong(it -> it.position().dataBytes()).sum();
      assertThat((double) rig.bytes("copies") / data).isPositive().isLessThanOrEqualTo(0.045);
    }
  }

  @Test
  void underManyRulesTheNextRunFinishesTheCopies(
      @TempDir(factory = InMemoryIfRoomy.class) Path folder) {
    Workload workload = new Workload(WorkloadSpec.of(100_000, 2, Profile.REGIONAL, 1));
    try (SignatureRig rig = new SignatureRig(folder, workload.offices(), 1, 1)) {
      IntStream.range(0, 2).forEach(hub -> rig.addHub("hub-" + hub, "site"));
      rig.settings =
          rig.settings.withRules(
              IntStream.range(0, 6)
                  .mapToObj(at -> new Rule("r" + at, Map.of(), Map.of(), null, null, null, null))
                  .toList());
      load(workload, rig);

      rig.awaitPublished(rig.begin(false));
      rig.awaitPublished(rig.begin(false));

      rig.await(
          "every cell has its copy",
          () ->
              rig.runs.standing.owners().stream()
                  .allMatch(hub -> rig.join(hub).copies().lacking().isEmpty()));
    }
  }

  private static void load(Workload workload, SignatureRig rig) {
    List<String> offices = workload.offices();
    for (int at = 0; at < offices.size(); at++) {
      workload
          .writes(at, 0)
          .map(it -> Change.put(new ValidRecord(it.id(), it.fieldsJson())))
          .gather(Gatherers.windowFixed(2000))
          .forEach(rig.stores.get(offices.get(at))::write);
    }
  }
}
