package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.text.Table;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Paired records, by their words. */
@Command(
    name = "search",
    description = "Find the paired records that have some words. Exits 5 if an office is absent.")
public final class SearchCommand extends PagedCall {
  @Parameters(
      arity = "1..*",
      paramLabel = "WORD",
      description = "A name or a number. A record must have all.")
  List<String> words;

  @Option(names = "--office", paramLabel = "OFFICE", description = "Only this office's records.")
  @Nullable String office;

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default: 50.")
  @Nullable Long limit;

  @Mixin RunOption run;

  @Override
  CompleteRunOption source() {
    return run;
  }

  @Override
  Target narrow(Target list) {
    return list.with("office", office).with("limit", limit);
  }

  @Override
  JsonNode fetch(Connection voters, Target list) throws InterruptedException {
    JsonNode page = voters.send("POST", list, Map.of("words", String.join(" ", words)));
    if (!page.path("absent").isEmpty()) {
      exitWith(ExitCode.UNAVAILABLE);
    }
    return page;
  }

  @Override
  Table table(JsonNode records) {
    Table table = new Table("OFFICE", "ID", "CLUSTER", "PARTNERS");
    for (JsonNode record : records) {
      table.row(
          record.path("office").asText(),
          record.path("id").asText(),
          record.path("cluster"),
          record.path("partners"));
    }
    return table
        .withColumn("KIND", records.valueStream().map(it -> it.path("kind").asText()).toList())
        .withColumn("RULE", records.valueStream().map(it -> it.path("rule").asText()).toList());
  }

  @Override
  String resource() {
    return "search";
  }

  @Override
  String noun() {
    return "records";
  }
}
