package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The JSON names on disk and on the wire must not follow a renamed Java class or field. */
class StoredNamesTest {
  private static final Path RELEASED = Path.of("system-tests/src/test/resources/stored-names.txt");

  /** At a release, {@code -Dnames.write=true} adds the new ones to the list. */
  @Test
  void everyNameThatAReleaseStoredIsStillRead() throws IOException, ClassNotFoundException {
    assertThat(stored().paths()).containsAll(Files.readAllLines(RELEASED));
    if (Boolean.getBoolean("names.write")) {
      Files.write(RELEASED, stored().paths());
    }
  }

  @Test
  void everyStoredNameIsPinned() throws ClassNotFoundException {
    assertThat(stored().unpinned()).isEmpty();
  }

  @Test
  void everyNameInAControlMessageIsPinned() throws ReflectiveOperationException {
    JsonNames names = new JsonNames();
    for (JavaField call :
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("nearjoin.cluster", "nearjoin.server")
                .stream()
                .flatMap(type -> type.getFields().stream())
                .filter(
                    field ->
                        field.getRawType().isEquivalentTo(Call.class)
                            || field.getRawType().isEquivalentTo(CompactCall.class))
                .toList()) {
      Field field = call.reflect();
      names.add(field.getName(), field.getGenericType());
    }
    names.add("receipt", Class.forName("nearjoin.cluster.log.ratis.LogStateMachine$Receipt"));
    names.add("part", Class.forName("nearjoin.cluster.resultstore.BlobFetcher$PartRequest"));

    assertThat(names.paths()).contains("CUTOFF.run");
    assertThat(names.unpinned()).isEmpty();
  }

  private static JsonNames stored() throws ClassNotFoundException {
    JsonNames names = new JsonNames();
    names.add("entry", Entry.class);
    names.add("snapshot", LogState.class);
    names.add("last-cutoff", Class.forName("nearjoin.server.node.office.CutoffMemory$Given"));
    return names;
  }
}
