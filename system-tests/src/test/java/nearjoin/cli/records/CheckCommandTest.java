package nearjoin.cli.records;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.command.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  private static final String HEADER = "id,office,partner,overlap,union,jaccard";
  private static final String DRAFT = "{\"id\": \"a,1\", \"text\": \"Ada Byron Mill Lane\"}\r\n";

  @Test
  void anIdKeepsItsDirectionMarks(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      String id = Character.toString(0x202a) + "12/345" + Character.toString(0x202c);
      cluster.run("record", "put", SOUTH, id, "{\"t\": \"Ada Byron Mill Lane\"}").succeeded();
      cluster.run("run").succeeded();
      Path file = Files.writeString(folder.resolve("drafts.jsonl"), DRAFT);

      assertThat(cluster.run("check", NORTH, file).succeeded().out()).contains(id);
    }
  }

  @Test
  void theVeryRowThatWasLoadedOrSyncedIsItsOwnPartner(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      Path deeds = folder.resolve("deeds.csv");
      Files.writeString(deeds, "nr;buyer;filed;price;seen\nN2;Tom;03/04/2019;1.250;today\n");
      cluster
          .run(
              "load",
              deeds,
              "--office=" + NORTH,
              "--id-column=nr",
              "--exclude=seen",
              "--dates=dmy",
              "--date-columns=filed",
              "--decimal-comma")
          .succeeded();
      String database = "jdbc:sqlite:" + folder.resolve("deeds.db");
      try (Connection connection = DriverManager.getConnection(database);
          Statement sql = connection.createStatement()) {
        sql.execute(
            "CREATE TABLE deeds AS SELECT 'S2' id, 'Tom' buyer, '04/03/2019' filed, 1250 price");
      }
      cluster
          .run(
              "sync",
              "--office=" + SOUTH,
              "--database=" + database,
              "--table=deeds",
              "--dates=mdy",
              "--date-columns=filed")
          .succeeded();
      cluster.run("run").succeeded();
      Path north =
          draft(
              folder, "'nr':'N3','buyer':'Tom','filed':'03/04/2019','price':'1.250','seen':'now'");
      String[] both = {HEADER, "d,office-0000,N2,3,3,1.0000", "d,office-0001,S2,3,3,1.0000"};

      Cli.Outcome read = cluster.run("check", NORTH, north).succeeded();
      assertThat(read.out().lines()).containsExactly(both);
      assertThat(read.err()).contains("For d: 'filed' was respelt");
      assertThat(cluster.run("check", NORTH, north, "--as-written").succeeded().out().lines())
          .containsExactly(HEADER);
      Path south = draft(folder, "'buyer':'Tom','filed':'04/03/2019','price':1250");
      assertThat(cluster.run("check", SOUTH, south).succeeded().out().lines())
          .containsExactly(both);

      Files.writeString(deeds, "id;buyer;filed;price\nN4;Tom;03/04/2019;1250\n");
      cluster.run("load", deeds, "--office=" + NORTH).succeeded();
      Cli.Outcome twice =
          cluster.run(
              "check", NORTH, draft(folder, "'buyer':'Tom','filed':'03/04/2019','price':1250"));
      assertThat(twice.succeeded().out()).contains(",N2,", ",S2,", ",N4,");
      assertThat(twice.err()).contains("several ways", "3 partners for 1 record.");

      for (String unread : List.of("'filed':'03/04/19'", "'date':'03/04/2019'")) {
        Cli.Outcome misread = cluster.run("check", SOUTH, draft(folder, "'buyer':'Tom'," + unread));
        assertThat(misread.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
        assertThat(misread.err()).contains("NOT WHOLE", "'filed'");
      }
    }
  }

  @Test
  void aSkippedRuleIsNamedAndAMisnamedFieldIsNeverWhole(@TempDir Path folder) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      String ada = "{'name':'Ada Roe','born':'1950-04-17','zip':'10001','note':'x'}";
      cluster.run("record", "put", NORTH, "N1", ada.replace('\'', '"')).succeeded();
      String rules =
          """
          {'columns': [{'offices': ['*'], 'roles': {'name': ['name'], 'birth_date': ['born'], 'postcode': ['zip']}}],
           'rules': [{'name': 'born', 'same': ['birth_date'], 'roles': ['name']},
                     {'name': 'zip', 'same': ['postcode'], 'roles': ['name']}]}""";
      cluster
          .run("rules", Files.writeString(folder.resolve("rules.json"), rules.replace('\'', '"')))
          .succeeded();
      cluster.run("run").succeeded();

      Cli.Outcome both =
          cluster.run(
              "check",
              NORTH,
              draft(folder, "'name':'Ada Roe','Born':'1950-04-17','zip':'10001','by':'me'"));
      assertThat(both.succeeded().out().lines()).hasSize(3);
      assertThat(both.err()).contains("1 partner for 1 record.", "The office has no field 'by'.");

      Path lacking = draft(folder, "'name':'Ada Roe','zip':'20002','note':'y'");
      assertThat(cluster.run("check", NORTH, lacking).succeeded().err())
          .contains(
              "Not compared under born. The rule needs a real value in born (as birth_date).");

      // Once no record has a field, it may be a misnamed one.
      String renamed = ada.replace("note", "remark").replace('\'', '"');
      cluster.run("record", "put", NORTH, "N1", renamed).succeeded();
      assertThat(cluster.run("check", NORTH, lacking).exitCode()).isEqualTo(ExitCode.BAD_INPUT);

      for (String name : List.of("dob", "birth_date")) {
        Path misnamed = draft(folder, "'name':'Ada Roe','zip':'20002','" + name + "':'1950-04-17'");
        Cli.Outcome answer = cluster.run("check", NORTH, misnamed, "--json");
        assertThat(answer.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
        assertThat(answer.out()).contains("\"whole\":false", "\"unknown_fields\":[\"" + name);
        assertThat(answer.err())
            .contains("NOT WHOLE", "no field '" + name + "', and the record lacks 'born'");
      }
    }
  }

  private static Path draft(Path folder, String fields) throws IOException {
    String line = "{'id':'d'," + fields + "}";
    return Files.writeString(folder.resolve("drafts.jsonl"), line.replace('\'', '"'));
  }

  @Test
  void itPrintsEachPartnerAndExitsZeroOnlyIfAllAnswersAreWhole(@TempDir Path folder)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(folder.resolve("cluster"))) {
      Path file = Files.writeString(folder.resolve("drafts.jsonl"), "\uFEFF" + DRAFT);
      String desk = cluster.credential("desk", "--role=checker", "--office=" + NORTH);
      assertThat(cluster.run("check", NORTH, file).exitCode()).isEqualTo(ExitCode.NOT_FOUND);
      cluster
          .run("record", "put", SOUTH, "007", "{\"t\": \"Ada Byron Old Mill Lane\"}")
          .succeeded();
      cluster.run("run").succeeded();
      cluster.run("record", "put", NORTH, "today", "{\"t\": \"Ada Byron Mill Lane\"}").succeeded();

      Cli.Outcome whole = cluster.run("check", desk, NORTH, file).succeeded();
      assertThat(whole.out().lines())
          .containsExactly(
              HEADER, "\"a,1\",office-0000,today,4,4,1.0000", "\"a,1\",office-0001,007,4,5,0.8000");
      assertThat(whole.err()).contains("Whole, as of run 1 (complete).");
      assertThat(cluster.run("check", desk, SOUTH, file).exitCode())
          .isEqualTo(ExitCode.NOT_ALLOWED);
      assertThat(cluster.run("check", NORTH, "-").succeeded().out()).isEqualTo(HEADER + "\n");
      assertThat(cluster.run("trail", "--office", SOUTH, "--id", "007").succeeded().out())
          .contains("desk");
      assertThat(cluster.run("trail").succeeded().out()).contains("checked, and saw no partner");

      cluster.run("erase", SOUTH, "007").succeeded();
      Cli.Outcome lacking = cluster.run("check", NORTH, file);
      assertThat(lacking.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(lacking.out()).contains("today").doesNotContain("007");
      assertThat(lacking.err()).contains("NOT WHOLE", "Partners in office-0001 may be missing");

      cluster
          .run("rules", Files.writeString(folder.resolve("rules.json"), "[{\"name\": \"all\"}]"))
          .succeeded();
      cluster.run("run").succeeded();
      // More than the rate limit lets through at once.
      Files.writeString(file, DRAFT.repeat(1300));
      assertThat(cluster.run("check", NORTH, file).succeeded().out().lines())
          .hasSize(1301)
          .startsWith(HEADER + ",rule", "\"a,1\",office-0000,today,4,4,1.0000,all");

      Files.writeString(file, DRAFT + "{\"id\": \"blank\", \"text\": \"?\"}\n");
      Cli.Outcome uncompared = cluster.run("check", NORTH, file);
      assertThat(uncompared.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
      assertThat(uncompared.out()).contains("today");
      assertThat(uncompared.err())
          .contains(
              "NOT WHOLE",
              "For blank: No rule could compare",
              "Under all: The record has no word.");

      Files.writeString(file, DRAFT + "{\"text\": \"no id\"}\n");
      Cli.Outcome refused = cluster.run("check", NORTH, file);
      assertThat(refused.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
      assertThat(refused.out()).isEmpty();
      assertThat(refused.err()).contains("drafts.jsonl:2");
    }
  }
}
