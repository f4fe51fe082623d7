package nearjoin.config;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.net.pki.Authority;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Rate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigTest {
  static final String NODE =
      """
      {"version": 1, "office": "north", "data": "data", "mirror": "mirror",
       "founding": "founding.json", "credentials": "credentials.json",
       "listen": "0.0.0.0:7400", "http": "127.0.0.1:7443", "rate_cap": "2.5Mbit",
       "authority": "ca/nodes-ca.pem", "identity": {"certificate": "node.pem", "key": "node.key"}}
      """;
  static final String FOUNDING =
      """
      {"version": 1, "threshold": 0.85, "members": [{"office": "north", "address": "north:7400",
       "api": "https://north:7443", "voter": true, "owner_fit": true}]}
      """;
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path folder;
  private Authority authority;

  @BeforeEach
  void writeFiles() throws IOException {
    authority = Authority.create(folder.resolve("ca"));
    authority.issue("north", List.of(), YEAR, folder);
    Files.writeString(folder.resolve("founding.json"), FOUNDING);
    CredentialFile.add(
        folder.resolve("credentials.json"), new Credential("root", Role.ADMIN, null));
  }

  @Test
  void pathsAreRelativeToTheFileAndSurviveWriting() throws IOException {
    NodeConfig config = read(NODE);
    assertThat(config.data()).isEqualTo(folder.resolve("data"));
    assertThat(config.rateCap()).isEqualTo(new Rate(2500));
    assertThat(BootstrapConfig.read(config.founding()).threshold()).hasToString("0.85");

    Path copy = folder.resolve("elsewhere/node.json");
    config.write(copy);
    assertThat(copy).content().contains("\"../data\"").doesNotContain(folder.toString());
    assertThat(NodeConfig.read(copy)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "version": 1 | "version": 2 | UNSUPPORTED_VERSION | "version": 1
          "mirror": "mirror" | "hub": true | BAD_INPUT | 'mirror'
          "rate_cap" | "ratecap" | BAD_INPUT | at ratecap: unknown key
          2.5Mbit | fast | BAD_INPUT | at rate_cap: A rate is
          0.0.0.0:7400 | 0.0.0.0:74000 | BAD_INPUT | at listen: An address is
          127.0.0.1:7443 | 0.0.0.0:7443 | BAD_INPUT | is not on loopback
          "office": "north" | "office": "../north" | BAD_INPUT | name is 1 to 64
          "data": "data", | '' | BAD_INPUT | is missing
          "mirror": "mirror" | "mirror": "./data" | BAD_INPUT | another folder
          "founding.json", | "founding.json" | BAD_INPUT | line 2
          """)
  void aMistakeIsNamed(String right, String wrong, ErrorCode code, String words) {
    assertFails(code, words, () -> read(NODE.replace(right, wrong)));
  }

  @Test
  void aSoundConfigurationHasNoProblems() throws IOException {
    ConfigCheck check = ConfigCheck.of(read(NODE));
    assertThat(check.problems()).isEmpty();
    // The tests' own heap may be one that the check warns of.
    List<String> ofTheMachine = MachineSize.here(folder).warning().stream().toList();
    assertThat(check.warnings()).containsAll(ofTheMachine).hasSize(1 + ofTheMachine.size());
    assertThat(check.warnings().getLast()).contains("one disk");
  }

  @Test
  void theCheckSaysWhatAMachineIsGoodFor() {
    assertThat(new MachineSize(2L << 30, 2, 0).notes(true, false))
        .last()
        .asString()
        .contains("about 34 million pairs");
    assertThat(new MachineSize(1L << 30, 2, 0).warning()).isEmpty();
    assertThat(new MachineSize(1L << 29, 2, 0).warning()).get().asString().contains("0.5 GB");
    assertThat(MachineSize.heapAdvice(3_000_000)).isEmpty();
    assertThat(MachineSize.heapAdvice(30_000_000)).get().asString().contains("1.8 GB");
  }

  @Test
  void theCheckFindsEachFaultOfACertificate() throws IOException {
    authority.issue("south", List.of(), YEAR, folder);
    assertProblem("certificate of south, not of north");
    authority.issue("north", List.of(), Duration.ofHours(-1), folder);
    assertProblem("not valid now");
    Authority.create(folder.resolve("other")).issue("north", List.of(), YEAR, folder);
    assertProblem("was not issued by");

    String staleKey = Files.readString(folder.resolve("node.key"));
    authority.issue("north", List.of(), YEAR, folder);
    Files.writeString(folder.resolve("node.key"), staleKey);
    assertProblem("is not the key of");
    Files.setPosixFilePermissions(
        folder.resolve("node.key"), PosixFilePermissions.fromString("rw-r-----"));
    assertProblem("chmod 600");
  }

  @Test
  void linksReadAsTheyPrint() {
    for (String link : List.of("10mbit/40ms", "512kbit/600ms/50ms")) {
      assertThat(Link.parse(link)).hasToString(link);
    }
    assertFails(ErrorCode.BAD_INPUT, "RATE[/DELAY", () -> Link.parse("10mbit/40"));
    assertFails(ErrorCode.BAD_INPUT, "at least 64kbit", () -> Link.parse("0mbit"));
  }

  private void assertProblem(String words) throws IOException {
    assertThat(ConfigCheck.of(read(NODE)).problems()).singleElement().asString().contains(words);
  }

  private NodeConfig read(String json) throws IOException {
    return NodeConfig.read(Files.writeString(folder.resolve("node.json"), json));
  }
}
