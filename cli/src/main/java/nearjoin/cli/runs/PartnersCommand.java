package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.cli.text.Table;
import nearjoin.client.Target;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One record's pairs. */
@Command(name = "partners", description = "List one record's partners, the most similar first.")
public final class PartnersCommand extends PagedCall {
  @Parameters(index = "0", paramLabel = "OFFICE", description = "The record's home.")
  String office;

  @Parameters(index = "1", paramLabel = "ID", description = "The record's id.")
  String id;

  @Option(names = "--limit", paramLabel = "N", description = "How many. Default, and most: 100000.")
  long limit = 100_000;

  @Option(names = "--rule", paramLabel = "NAME", description = "Only under this rule.")
  @Nullable String rule;

  @Mixin RunOption run;

  @Override
  CompleteRunOption source() {
    return run;
  }

  @Override
  Target narrow(Target list) {
    return list.with("office", office).with("id", id).with("rule", rule).with("limit", limit);
  }

  @Override
  Table table(JsonNode partners) {
    Table table = new Table("OFFICE", "ID", "OVERLAP", "UNION", "JACCARD", "VERDICT");
    for (JsonNode partner : partners) {
      JsonNode judged = partner.has("inherited") ? partner.path("inherited") : partner;
      table.row(
          partner.path("record").path("office").asText(),
          partner.path("record").path("id").asText(),
          partner.path("overlap"),
          partner.path("union"),
          partner.path("jaccard").decimalValue().setScale(Score.DECIMALS),
          VerdictCell.of(judged));
    }
    return table.withColumn(
        "RULE", partners.valueStream().map(it -> it.path("record").path("rule").asText()).toList());
  }

  @Override
  String noun() {
    return "partners";
  }
}
