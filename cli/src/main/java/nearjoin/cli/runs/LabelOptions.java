package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.trial.Label;
import nearjoin.trial.RecordPair;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a trial or a suggestion gets its labels: a file, auditors' verdicts, or the user. */
final class LabelOptions {
  @Option(
      names = "--labels",
      paramLabel = "FILE",
      description = "CSV: office_a,id_a,office_b,id_b,same, with yes or no.")
  @Nullable Path path;

  @Option(names = "--verdicts", description = "Take the verdicts on the latest run as labels.")
  boolean verdicts;

  @Option(
      names = "--ask",
      paramLabel = "N",
      description = "First ask about up to 100 pairs. The answers are added to --labels.")
  int questions;

  /** Makes the request with the labels. With questions, it is made again with the answers too. */
  JsonNode await(String target, ObjectNode request, Terminal terminal, ClusterClient client)
      throws IOException, InterruptedException {
    LabelsFile file = path == null ? null : new LabelsFile(path, questions > 0);
    if (file != null) {
      request.putArray("labels").addAll(fewEnough(file.labels(), terminal));
    }
    if (verdicts) {
      request.put("verdicts", true);
    }
    if (questions != 0) {
      JsonNode first =
          OfficeScan.await(
              target, request.deepCopy().put("questions", questions), terminal, client);
      request.withArrayProperty("labels").addAll(ask(first.path("questions"), file, terminal));
      request.set("seed", first.get("seed"));
    }
    JsonNode answer = OfficeScan.await(target, request, terminal, client);
    tellLeftOut(
        answer.findPath("labels_left_out").asLong(),
        "a record is not there under exactly that id, or its office is left out",
        terminal);
    JsonNode given = request.path("labels");
    tellLeftOut(
        given.size() - given.valueStream().map(LabelOptions::pairOf).distinct().count(),
        "a later one is about the same pair",
        terminal);
    return answer;
  }

  private static void tellLeftOut(long labels, String why, Terminal terminal) {
    if (labels > 0) {
      terminal.progress("Left out %s: %s.".formatted(Units.count(labels, "label"), why));
    }
  }

  private static RecordPair pairOf(JsonNode label) {
    List<String> names = LabelsFile.NAMES.stream().map(it -> label.path(it).asText()).toList();
    return RecordPair.of(names.get(0), names.get(1), names.get(2), names.get(3));
  }

  private static List<ObjectNode> fewEnough(List<ObjectNode> labels, Terminal terminal) {
    int most = Label.MOST - Label.MOST_QUESTIONS;
    if (labels.size() <= most) {
      return labels;
    }
    terminal.progress(
        "Taking a random %s of the %s."
            .formatted(Units.count(most), Units.count(labels.size(), "label")));
    return new Random(1)
        .ints(0, labels.size())
        .distinct()
        .limit(most)
        .sorted()
        .mapToObj(labels::get)
        .toList();
  }

  private static List<ObjectNode> ask(JsonNode pairs, @Nullable LabelsFile file, Terminal terminal)
      throws IOException {
    var in = new BufferedReader(new InputStreamReader(terminal.in(), UTF_8));
    List<ObjectNode> answers = new ArrayList<>();
    for (int at = 0; at < pairs.size(); at++) {
      ObjectNode pair = (ObjectNode) pairs.get(at);
      terminal.progress("");
      Stream.of("_a", "_b").forEach(side -> terminal.progress(described(pair, side)));
      String answer = "";
      while (!answer.matches("y|yes|n|no|s|skip|q|quit")) {
        terminal.progress(
            "%d of %d: are they the same? (y)es, (n)o, (s)kip, (q)uit asking"
                .formatted(at + 1, pairs.size()));
        answer = Objects.requireNonNullElse(in.readLine(), "q").strip().toLowerCase(Locale.ROOT);
      }
      if (answer.startsWith("q")) {
        break;
      } else if (!answer.startsWith("s")) {
        answers.add(pair.retain(LabelsFile.NAMES).put(LabelsFile.SAME, answer.startsWith("y")));
        if (file != null) {
          file.append(answers.getLast());
        }
      }
    }
    return answers;
  }

  private static String described(JsonNode pair, String side) {
    JsonNode fields = pair.path("fields" + side);
    return "%s %s: %s"
        .formatted(
            pair.path("office" + side).asText(),
            pair.path("id" + side).asText(),
            fields.isNull()
                ? "(not available now)"
                : fields
                    .propertyStream()
                    .map(it -> it.getKey() + "=" + it.getValue().asText())
                    .collect(Collectors.joining(" | ")));
  }
}
