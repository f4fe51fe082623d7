package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.WebhookReceiver;
import nearjoin.cluster.log.WebhookSecret;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.faults.Nemesis;
import nearjoin.faults.Scenario;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Takes {@code -Dwebhook.seeds}. */
class WebhookSimulationTest {
  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("webhook.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRunsEndIsToldWhereverFaultsStrike(
      long seed, @TempDir(factory = InMemoryIfRoomy.class) Path folder) throws Exception {
    Scenario.Size size = new Scenario.Size(4, 4, 100, 30);
    try (Receiver receiver = new Receiver();
        SimulatedCluster cluster =
            new SimulatedCluster(folder.resolve("nodes"), size.officeNames(), 3, seed)) {
      // Each message then waits long enough for a fault to meet it.
      receiver.answer((message, _) -> receiver.of(message.event()).size() < 3 ? 503 : 200);
      Nemesis nemesis = new Nemesis(cluster, folder.resolve("old"), _ -> {});
      StepStriker striker = new StepStriker(seed, nemesis, new Coverage());
      cluster.useSignatures(1);
      cluster.watch(striker);
      cluster.startAll();
      TestCluster.await(
          "all have checked in",
          () ->
              ask(cluster, node -> node.control().status()).clusterVersion()
                  >= Release.THIRD_VERSION);
      WebhookSecret secret = WebhookSecret.random();
      ask(
          cluster,
          node -> {
            node.control().webhook().set(WebhookReceiver.of(receiver.url(), null), secret);
            return true;
          });

      Duration fault = Duration.ofMillis(700);
      new Scenario(cluster, nemesis, size, new Scenario.Timing(fault, fault, Simulation.PACE), seed)
          .play(striker);

      List<String> ends =
          ask(cluster, node -> node.control().runs(100)).stream()
              .map(run -> "run." + run.state().name().toLowerCase(Locale.ROOT) + " " + run.run())
              .toList();
      TestCluster.await(
          "none waits",
          () -> ask(cluster, node -> node.control().webhook().status()).waiting().isEmpty());
      assertThat(ends).isNotEmpty().allMatch(end -> receiver.of(end).size() >= 3);
      assertThat(receiver.messages).allMatch(message -> message.isSignedBy(secret.text()));
      assertThat(
              receiver.messages.stream()
                  .filter(it -> !it.event().startsWith("run.interim"))
                  .map(it -> it.id() + it.body())
                  .distinct())
          .hasSameSizeAs(ends);
    }
  }

  private static <T> T ask(SimulatedCluster cluster, SimulatedNode.Request<T> request)
      throws Exception {
    return TestCluster.persistently(() -> cluster.direct().askNextVoter(request));
  }
}
