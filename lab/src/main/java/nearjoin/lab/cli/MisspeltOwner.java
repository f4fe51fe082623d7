package nearjoin.lab.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.text.RunWatcher;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.RuleBook;

/** The demo's second part: one owner in two offices' own columns, found by a rule with roles. */
final class MisspeltOwner {
  private static final String ID = "owner-1";

  private static final List<String> FILES =
      List.of(
          "id,forename,surname,born\n" + ID + ",Katherine,Hargreaves,1961-03-14\n",
          "id,Inhaber,Geburtstag\n" + ID + ",\"HARGRAVES, Dr. Catherine\",14.03.1961\n");

  private static final String RULES =
      """
      {"columns": [
        {"offices": ["*"], "roles": {"name": ["forename", "surname"], "birth_date": ["born"]}},
        {"offices": ["%s"], "roles": {"name": ["Inhaber"], "birth_date": ["Geburtstag"]}, "dates": "dmy"}],
       "rules": [
        {"name": "copies"},
        {"name": "owners", "same": ["birth_date"], "roles": ["name"], "tokeniser": "qgram:2", "threshold": "0.6"}]}
      """;

  private MisspeltOwner() {}

  static void show(List<String> offices, Path folder, ClusterClient client, Terminal terminal)
      throws IOException, InterruptedException {
    terminal.line("");
    terminal.line("Two offices now file one owner, each in its own columns and spelling:");
    Files.createDirectories(folder);
    for (int at = 0; at < FILES.size(); at++) {
      Files.writeString(folder.resolve(offices.get(at) + ".csv"), FILES.get(at));
      FILES.get(at).lines().forEach(line -> terminal.line("  " + line));
    }
    terminal.flush();
    DemoCommand.load(terminal, client, folder);
    var _ =
        client
            .runs()
            .replaceRules(
                RuleBook.parse(Json.MAPPER.readTree(RULES.replace("%s", offices.get(1)))));
    JsonNode run =
        client.runs().await(client.runs().start("demo-owners", null), new RunWatcher(terminal));
    JsonNode compared =
        client
            .voters()
            .get(
                Target.of("comparison")
                    .with("run", run.path("run").asText())
                    .with("office_a", offices.get(0))
                    .with("id_a", ID)
                    .with("office_b", offices.get(1))
                    .with("id_b", ID));
    terminal.line(
        compared.hasNonNull("why_not")
            ? "They are no pair. " + compared.path("why_not").asText()
            : "A rule with roles pairs them: the birth dates agree, and the names share %s of %s letter pairs."
                .formatted(compared.path("overlap"), compared.path("union")));
    terminal.line("'nearjoin rules suggest --kind owners' writes such rules for your own columns.");
    terminal.flush();
  }
}
