package nearjoin.join.signatures.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;

/**
 * Prints one thread's microseconds a record, in the best of several rounds. Each argument is {@code
 * SOURCE[,TOKENISER[,FIELD...]]}, where a source is a profile in capitals or a file of JSON Lines.
 * The checksum shows whether two builds make the same signatures.
 */
final class SigningBenchmark {
  private static final int RECORDS = 50_000;
  private static final int OFFICES = 10;
  private static final int ROUNDS = Integer.getInteger("rounds", 8);

  private SigningBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    for (String argument : arguments) {
      List<String> parts = List.of(argument.split(",", -1));
      String tokeniser = parts.size() > 1 ? parts.get(1) : "words";
      var settings =
          new MatchSettings(Threshold.DEFAULT, tokeniser, parts.stream().skip(2).toList());
      measure(argument.replaceFirst(".*/", ""), registry(parts.getFirst(), settings));
    }
  }

  private static Registry registry(String source, MatchSettings settings) throws IOException {
    if (!source.contains(".")) {
      long seed = Long.getLong("seed", 9410);
      return Registry.generate(
          settings, WorkloadSpec.of(RECORDS, OFFICES, Profile.valueOf(source), seed), 0);
    }
    try (Stream<String> lines = Files.lines(Path.of(source))) {
      List<byte[]> all =
          lines
              .limit(RECORDS)
              .map(line -> ValidRecord.parse(line.getBytes(UTF_8)).fields())
              .toList();
      SortedMap<String, List<byte[]>> offices = new TreeMap<>();
      for (int at = 0; at < OFFICES; at++) {
        offices.put(
            "office" + at, all.subList(at * all.size() / OFFICES, (at + 1) * all.size() / OFFICES));
      }
      return new Registry(settings, offices);
    }
  }

  private static void measure(String name, Registry registry) throws InterruptedException {
    List<byte[]> records = registry.offices().values().stream().flatMap(List::stream).toList();
    Plan plan = registry.learn(registry.candidates(10_000_000).subList(0, 1));
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    Signer signer = plan.signer();
    SignatureList signatures = new SignatureList();
    double signing =
        leastMicros(
            () -> {
              signatures.clear();
              for (byte[] fields : records) {
                TokenSet tokens = tokeniser.lend(fields);
                if (tokens.size() > 0) {
                  signer.sign(tokens, 0, signatures);
                }
              }
            });
    byte[] batch = BatchCode.encode(plan, signatures).bytes();
    double count = records.size();
    System.out.printf(
        "%s: sign %.2f, encode %.2f, decode %.2f; %.2f B, %08x%n",
        name,
        signing / count,
        leastMicros(() -> BatchCode.encode(plan, signatures)) / count,
        leastMicros(() -> BatchCode.decode(plan, batch)) / count,
        batch.length / count,
        Arrays.hashCode(batch));
  }

  private static double leastMicros(Runnable work) {
    long least = Long.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      least =
          Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    return least / 1e3;
  }
}
