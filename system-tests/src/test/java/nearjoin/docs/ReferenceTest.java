package nearjoin.docs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cli.Main;
import nearjoin.cli.text.Terminal;
import org.junit.jupiter.api.Test;

/** Fails while docs/reference is stale. Under scripts/write-reference it writes the pages first. */
class ReferenceTest {
  private static final Path OPEN_API =
      Path.of("node/src/main/resources/nearjoin/server/api/openapi.yaml");

  @Test
  void theCommandsPageMatchesTheHelp() throws IOException {
    OutputStream nowhere = OutputStream.nullOutputStream();
    Terminal terminal = new Terminal(InputStream.nullInputStream(), nowhere, nowhere);
    check(
        "commands.md",
        CommandReference.of(Main.parser(terminal).setUsageHelpWidth(100).getCommandSpec()));
  }

  @Test
  void theApiPagesMatchTheOpenApiDocument() throws IOException {
    ApiReference reference = new ApiReference(new YAMLMapper().readTree(OPEN_API.toFile()));
    check("api.md", reference.calls());
    check("schemas.md", reference.schemas());
  }

  private static void check(String name, String generated) throws IOException {
    Path page = Path.of("docs", "reference", name);
    if (Boolean.getBoolean("reference.write")) {
      Files.writeString(page, generated);
    }
    assertThat(page).as("Stale: run scripts/write-reference").hasContent(generated);
  }
}
