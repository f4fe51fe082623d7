package nearjoin.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.config.enrolment.EnrolmentToken;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mangled file of an operator's is refused, or fit for use. */
class ConfigFuzzTest {
  private static final Fuzz FUZZ = Fuzz.ON_DISK.withTrials(200);

  @TempDir Path folder;

  @Test
  void nodeConfig() {
    Path file = folder.resolve(NodeConfig.FILE_NAME);
    String more =
        "\"link\": \"1mbit/4ms/2ms\", \"timeouts\": {\"patience_ms\": 9, \"election_ms\": 9}";
    FUZZ.checkJson(
        ConfigTest.NODE.replace("\"listen\"", more + ", \"listen\"").getBytes(UTF_8),
        bytes -> assertThat(NodeConfig.read(Files.write(file, bytes)).office()).isNotEmpty());
  }

  @Test
  void founding() {
    Path file = folder.resolve(BootstrapConfig.FILE_NAME);
    String more = "\"tokeniser\": \"qgram:3\", \"fields\": [\"owner\"]";
    FUZZ.checkJson(
        ConfigTest.FOUNDING.replace("\"members\"", more + ", \"members\"").getBytes(UTF_8),
        bytes ->
            assertThat(BootstrapConfig.read(Files.write(file, bytes)).matchSettings()).isNotNull());
  }

  @Test
  void clusterAccess() {
    String valid =
        """
        {"version": 1, "offices": {"a": "http://127.0.0.1:1"}, "voters": ["a"], "token_file": "t"}
        """;
    FUZZ.checkJson(
        valid.getBytes(UTF_8),
        bytes -> {
          Files.write(folder.resolve(ClusterAccess.FILE_NAME), bytes);
          assertThat(ClusterAccess.read(folder).offices().values()).doesNotContainNull();
        });
  }

  @Test
  void enrolmentToken() {
    var token = new EnrolmentToken("north", URI.create("https://a.example:1"), "ab", "secret");
    Fuzz.DEFAULT.checkJson(
        Json.bytes(token),
        bytes -> {
          var read = EnrolmentToken.parse("nje1_" + Base64.getUrlEncoder().encodeToString(bytes));
          assertThat(EnrolmentToken.parse(read.text())).isEqualTo(read);
        });
  }

  @Test
  void credentials() throws IOException {
    Path file = folder.resolve("credentials.json");
    Credential clerk = new Credential("clerk", Role.WRITER, "north");
    String secret = CredentialFile.add(file, clerk);
    FUZZ.checkJson(
        Files.readAllBytes(file),
        bytes ->
            assertThat(new CredentialFile(Files.write(file, bytes)).holderOf(secret))
                .contains(clerk));
  }
}
