package nearjoin.issues;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Pattern LINK = Pattern.compile("journal/bugs/([0-9]+)\\.md");

  @Test
  void theReadmeListsExactlyTheBugsWhoseTestsAreExpectedToFail() throws IOException {
    Set<Integer> marked =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.ONLY_INCLUDE_TESTS)
                .importPackages("nearjoin")
                .stream()
                .flatMap(type -> type.getMethods().stream())
                .flatMap(method -> method.tryGetAnnotationOfType(ExpectedToFail.class).stream())
                .map(ExpectedToFail::bug)
                .collect(toSet());
    Set<Integer> listed =
        LINK.matcher(Files.readString(Path.of("README.md")))
            .results()
            .map(link -> Integer.valueOf(link.group(1)))
            .collect(toSet());

    assertThat(listed).containsExactlyInAnyOrderElementsOf(marked);
    for (int bug : marked) {
      assertThat(Path.of("journal/bugs/" + bug + ".md")).content().contains("Status: open");
    }
  }
}
