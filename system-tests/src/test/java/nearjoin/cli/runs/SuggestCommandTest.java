package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cli.Main;
import nearjoin.client.ClusterClient;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Families in two offices, whose columns have names that say nothing. */
@SideBySide
class SuggestCommandTest {
  private static final String NORTH = InProcessCluster.NORTH;
  private static final String SOUTH = InProcessCluster.SOUTH;

  /** North has the first two of every three, and south the last two. */
  private static final int OWNERS = 900;

  @TempDir Path folder;

  @Test
  void suggestedRulesFindMisspeltOwnersAndNotTheirRelatives() throws Exception {
    try (InProcessCluster cluster = loaded(OWNERS)) {
      Cli.Outcome suggested = cluster.run("rules", "suggest", "--kind=owners").succeeded();

      JsonNode book = Json.MAPPER.readTree(suggested.out());
      assertThat(book.path("columns").findValues("roles").toString().replace("\"", ""))
          .isEqualTo(
              "[{name:[a,b],birth_date:[c],address:[d],postcode:[e]}, {name:[b],birth_date:[a],address:[c],postcode:[c]}]");
      assertThat(suggested.err())
          .contains("with the day first", "not compared: 'f'", "no value: UNKNOWN");
      assertThat(cluster.run("rules").out()).isEqualTo("[]\n");

      Map<Boolean, Long> pairs = rightAndWrongPairs(cluster, suggested);
      long found = pairs.get(true) + pairs.get(false);
      assertThat(suggested.err())
          .contains("about " + found + " pairs")
          .doesNotContain("% are right");
      assertThat(cluster.run("trial", "--json").json().at("/pairs/expected").asLong())
          .isEqualTo(found);
      assertThat(pairs.get(true)).isGreaterThan(285);
      assertThat(pairs.get(false)).isLessThan(10);
    }
  }

  /** The body has a fifth of the records, so that over 0.8% of all pairs agree in every role. */
  @Test
  void aPublicBodyHidesNoOtherOwnersDuplicates() throws Exception {
    try (InProcessCluster cluster = loaded(OWNERS)) {
      Path files = Files.createDirectory(folder.resolve("body"));
      var north = new StringBuilder("id,a,b,c,d,e,f\n");
      var south = new StringBuilder("id,a,b,c\n");
      for (int id = 0; id < 150; id++) {
        north.append("n%d,Lyme,Council,1950-02-03,1 High Road,10001,open\n".formatted(id));
        south.append("s%d,03.02.1950,\"Council, Lyme\",1 High RD 10001\n".formatted(id));
      }
      Files.writeString(files.resolve(NORTH + ".csv"), north);
      Files.writeString(files.resolve(SOUTH + ".csv"), south);
      cluster.run("load", files).succeeded();

      Cli.Outcome suggested = cluster.run("rules", "suggest", "--kind=owners").succeeded();

      assertThat(suggested.err())
          .doesNotContain("stock rules")
          .contains("About 22,500 of them lie in crowds");
      Map<Boolean, Long> pairs = rightAndWrongPairs(cluster, suggested);
      assertThat(pairs.get(true)).isGreaterThan(285);
      assertThat(pairs.get(false) - 150 * 150).isBetween(0L, 9L);
    }
  }

  /** Each firm has three branches, of which both offices know one. */
  @Test
  @ExpectedToFail(bug = 3941)
  void suggestedRulesKeepAFirmsBranchesApart() throws Exception {
    var random = new Random(3);
    var north = new StringBuilder("id,name,phone,address,postcode\n");
    var south = new StringBuilder(north);
    for (int first = 0; first < OWNERS; first += 3) {
      String firm = "%s %s Ltd,020 7946 %04d".formatted(word(random), word(random), first);
      for (int id = first; id < first + 3; id++) {
        String row =
            "%d,%s,%d %s Road,%d\n"
                .formatted(
                    id, firm, random.nextInt(1, 200), word(random), random.nextInt(10_000, 99_999));
        north.append(id < first + 2 ? row : "");
        south.append(id > first ? row : "");
      }
    }
    try (InProcessCluster cluster = loaded(north, south)) {
      Map<Boolean, Long> pairs =
          rightAndWrongPairs(cluster, cluster.run("rules", "suggest", "--kind=owners").succeeded());
      assertThat(pairs.get(true)).isGreaterThan(285);
      assertThat(pairs.get(false)).as("pairs of branches").isLessThan(10);
    }
  }

  @Test
  @ExpectedToFail(bug = 3864)
  void suggestedRulesPairNoStrangersWhoHoldOnlyASurname() throws Exception {
    var random = new Random(4);
    var north = new StringBuilder("id,first_name,last_name,birth_date,address,postcode\n");
    var south = new StringBuilder(north);
    for (int id = 0; id < 780; id++) {
      String row =
          "%d,%s,%s,%s,%d %s Road,%d\n"
              .formatted(
                  id,
                  word(random),
                  word(random),
                  LocalDate.of(1930, 1, 1).plusDays(random.nextInt(20_000)),
                  random.nextInt(1, 200),
                  word(random),
                  random.nextInt(10_000, 99_999));
      north.append(id < 400 ? row : "");
      south.append(id >= 380 ? row : "");
    }
    for (int id = 0; id < 40; id++) {
      north.append("n%d,NA,Okafor,NA,NA,NA\n".formatted(id));
      south.append("s%d,NA,Okafor,NA,NA,NA\n".formatted(id));
    }
    try (InProcessCluster cluster = loaded(north, south)) {
      Map<Boolean, Long> pairs =
          rightAndWrongPairs(cluster, cluster.run("rules", "suggest", "--kind=owners").succeeded());
      assertThat(pairs.get(true)).isEqualTo(20);
      assertThat(pairs.get(false)).as("pairs of strangers").isZero();
    }
  }

  @Test
  void stockRulesPairAMisspeltOwnerAndNotHerTwin() throws Exception {
    String header = "id,name,birth_date,address,postcode\n";
    String row = "%d,%s Featherstone,1980-03-14,1 Alder Road,2401\n";
    try (InProcessCluster cluster =
        loaded(
            header + row.formatted(1, "Ada"),
            header + row.formatted(1, "Adda") + row.formatted(2, "Ben"))) {
      Cli.Outcome suggested = cluster.run("rules", "suggest", "--kind=owners").succeeded();

      assertThat(suggested.err()).contains("stock rules", "the birth date is in");
      assertThat(rightAndWrongPairs(cluster, suggested)).isEqualTo(Map.of(true, 1L, false, 0L));
    }
  }

  /** An assessor dates a sale some days before the registry files it. Buyers buy several times. */
  @Test
  void suggestedRulesFindASaleFiledTwiceAndNotItsBuyersOthers() throws Exception {
    var random = new Random(2);
    var registry = new StringBuilder("id,a,b,c,d,e\n");
    var assessor = new StringBuilder("id,a,b,c,d\n");
    List<String> people =
        Stream.generate(() -> word(random) + " " + word(random)).limit(300).toList();
    for (int id = 0; id < 900; id++) {
      String buyer = people.get(random.nextInt(people.size()));
      String seller = word(random) + " " + word(random);
      LocalDate sold = LocalDate.of(2015, 1, 1).plusDays(random.nextInt(3000));
      int price = 5000 * random.nextInt(10, 100);
      int lot = random.nextInt(500);
      if (id % 3 != 0) {
        registry.append(
            "%d,%s,%s,%s,%d.00,%03d-%03d-%03d\n"
                .formatted(
                    id,
                    sold.plusDays(id % 4),
                    seller,
                    buyer,
                    price,
                    401 + lot / 100,
                    1 + lot % 100,
                    1 + lot % 7));
      }
      if (id % 3 != 1) {
        assessor.append(
            "%d,%d/%d/%d,%s,$%d,%tm/%<td/%<tY\n"
                .formatted(
                    id,
                    401 + lot / 100,
                    1 + lot % 100,
                    1 + lot % 7,
                    buyer.substring(id % 2),
                    price,
                    sold));
      }
    }
    try (InProcessCluster cluster = loaded(registry, assessor)) {
      Cli.Outcome suggested = cluster.run("rules", "suggest", "--kind=deeds").succeeded();

      JsonNode book = Json.MAPPER.readTree(suggested.out());
      assertThat(book.path("columns").findValues("roles").toString().replace("\"", ""))
          .isEqualTo(
              "[{name:[c],seller:[b],date:[a],parcel:[e],price:[d]}, {name:[b],date:[d],parcel:[a],price:[c]}]");
      Map<Boolean, Long> pairs = rightAndWrongPairs(cluster, suggested);
      assertThat(pairs.get(true)).isGreaterThan(285);
      assertThat(pairs.get(false)).isLessThan(10);
    }
  }

  @Test
  void aTrialMeasuresRulesByAFileByAnswersAndByVerdicts() throws Exception {
    try (InProcessCluster cluster = loaded(60)) {
      Cli.Outcome suggested = cluster.run("rules", "suggest", "--kind=owners").succeeded();
      assertThat(suggested.err()).contains("cautious stock rules");
      cluster
          .run("rules", Files.writeString(folder.resolve("rules.json"), suggested.out()))
          .succeeded();
      String row = NORTH + ";%s;" + SOUTH + ";%s;%s\r\n";
      Path labels =
          Files.writeString(
              folder.resolve("labels.csv"),
              "\uFEFFoffice_a;id_a;office_b;id_b;same\r\n"
                  + row.formatted(1, 1, "Yes")
                  + row.formatted(3, 20, "yes")
                  + row.formatted(6, 8, "no")
                  + row.formatted("gone", 1, "no"));

      Cli.Outcome tried = cluster.run("trial", "--labels", labels, "--json").succeeded();
      JsonNode accuracy = tried.json().path("accuracy");
      assertThat(tried.err()).contains("Left out 1 label");
      assertThat(accuracy.at("/recall/expected").asDouble()).isEqualTo(0.5);
      assertThat(accuracy.at("/precision/expected").asDouble()).isEqualTo(1);
      // One label gives 0.055, for its own bands. Nothing is known of the other six sevenths.
      assertThat(accuracy.at("/precision/low").asDouble()).isBetween(0.0075, 0.0085);

      var out = new ByteArrayOutputStream();
      var answers = new ByteArrayInputStream("y\nwhat\ns\nn\n".getBytes(UTF_8));
      assertThat(
              Main.run(
                  answers,
                  out,
                  out,
                  "trial",
                  "--ask=5",
                  "--labels=" + labels,
                  "--cluster=" + folder))
          .as("%s", out)
          .isZero();
      assertThat(out.toString(UTF_8))
          .contains("4 of 5: are they", "On 5 labelled pairs", "LARGEST CLUSTER");
      assertThat(
              cluster
                  .run("rules", "suggest", "--kind=owners", "--labels", labels, "--json")
                  .json()
                  .path("labels_used")
                  .asInt())
          .isEqualTo(5);

      cluster.run("run").succeeded();
      assertThat(cluster.run("trial", "--verdicts").err()).contains("No pair of the latest run");
      try (ClusterClient client = ClusterClient.of(folder)) {
        var _ =
            client
                .voters()
                .send(
                    "PUT",
                    Target.of("verdicts").with("run", "1").with("cluster", "1"),
                    Map.of("finding", "distinct"));
      }
      assertThat(cluster.run("trial", "--verdicts").succeeded().out())
          .contains("On 1 labelled pair, all rules together have a precision of 0.00");

      Path others =
          Files.writeString(
              folder.resolve("others.csv"),
              "office_a;id_a;office_b;id_b;same\n"
                  + row.formatted("gone", 1, "no")
                  + row.formatted(3, 20, "no")
                  + row.formatted(3, 20, "yes"));
      assertThat(cluster.run("trial", "--verdicts", "--labels", others).succeeded().err())
          .contains("Left out 1 label: a record is not there", "Left out 1 label: a later one");

      Files.writeString(labels, row.formatted(1, 2, "maybe"), StandardOpenOption.APPEND);
      assertThat(cluster.run("trial", "--labels", labels).err())
          .contains("labels.csv:8: A row has");
    }
  }

  /** Of a run under the suggested rules. A pair is right if its ids are equal. */
  private Map<Boolean, Long> rightAndWrongPairs(InProcessCluster cluster, Cli.Outcome suggested)
      throws Exception {
    cluster
        .run("rules", Files.writeString(folder.resolve("rules.json"), suggested.out()))
        .succeeded();
    cluster.run("run").succeeded();
    cluster.run("audit").succeeded();
    return cluster
        .run("pairs")
        .out()
        .lines()
        .skip(1)
        .map(it -> List.of(it.split(",", -1)).subList(0, 4))
        .distinct()
        .collect(
            Collectors.partitioningBy(it -> it.get(1).equals(it.get(3)), Collectors.counting()));
  }

  private InProcessCluster loaded(int owners) throws Exception {
    var random = new Random(1);
    var north = new StringBuilder("id,a,b,c,d,e,f\n");
    var south = new StringBuilder("id,a,b,c\n");
    for (int first = 0; first < owners; first += 3) {
      String surname = word(random);
      String street = random.nextInt(1, 200) + " " + word(random);
      int postcode = random.nextInt(10_000, 99_999);
      for (int id = first; id < first + 3; id++) {
        String given = word(random);
        LocalDate born = LocalDate.of(1930, 1, 1).plusDays(random.nextInt(20_000));
        if (id < first + 2) {
          north.append(
              "%d,%s,%s,%s,%s Road,%d,open\n"
                  .formatted(
                      id,
                      id % 30 == 0 ? "unknown" : given,
                      surname,
                      id % 10 == 9 ? "1900-01-01" : born,
                      street,
                      postcode));
        }
        if (id > first) {
          south.append(
              "%d,%td.%<tm.%<tY,\"%s, %s\",%s RD %d\n"
                  .formatted(id, born, surname.substring(id % 2), given, street, postcode));
        }
      }
    }
    return loaded(north, south);
  }

  private InProcessCluster loaded(CharSequence north, CharSequence south) throws Exception {
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve(NORTH + ".csv"), north);
    Files.writeString(files.resolve(SOUTH + ".csv"), south);
    var cluster = new InProcessCluster(folder);
    cluster.run("load", files).succeeded();
    return cluster;
  }

  private static String word(Random random) {
    return random.ints(7, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
  }
}
