package nearjoin.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** The top level, from the bottom up. Each may use only those before it. */
  private static final List<String> PACKAGES =
      List.of(
          "common records net config results entities audit join trial suggest cluster verdicts server client cli lab"
              .split(" "));

  /** The parts of the larger packages, likewise. The package itself may use all its parts. */
  private static final Map<String, String> PARTS =
      Map.of(
          "cli", "text command records runs admin",
          "client.ingest", "files csv json workbook parquet guards",
          "client.sync", "jdbc sqlite postgres mariadb",
          "verdicts", "model findings store carrying legacy",
          "server.api", "http records results admin",
          "server.node", "context legacy membership voter credentials office hub status");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("nearjoin");

  @Test
  void everyPackageHasItsPlace() {
    assertThat(CLASSES.stream().map(ArchitectureTest::packageOf).distinct()).isSubsetOf(PACKAGES);
  }

  @Test
  void dependenciesPointDown() {
    assertThat(
            CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> height(use.getTargetClass()) > height(use.getOriginClass()))
                .map(Dependency::getDescription))
        .isEmpty();
  }

  @Test
  void soDoThoseAmongThePartsOfAPackage() {
    PARTS.forEach(
        (whole, names) -> {
          List<String> upwards =
              Stream.concat(Stream.of(names.split(" ")).map(part -> "." + part), Stream.of(""))
                  .map(part -> "nearjoin." + whole + part)
                  .toList();
          ToIntFunction<JavaClass> height = type -> upwards.indexOf(type.getPackageName());
          List<JavaClass> classes =
              CLASSES.stream()
                  .filter(type -> type.getName().startsWith(upwards.getLast() + "."))
                  .toList();
          assertThat(classes).extracting(JavaClass::getPackageName).isSubsetOf(upwards);
          assertThat(
                  classes.stream()
                      .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                      .filter(
                          use ->
                              height.applyAsInt(use.getTargetClass())
                                  > height.applyAsInt(use.getOriginClass()))
                      .map(Dependency::getDescription))
              .isEmpty();
        });
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("nearjoin.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void filtersDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAPackage("nearjoin.join.postings.filters..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.io..",
            "java.net..",
            "java.nio.channels..",
            "java.nio.file..",
            "java.time..",
            "nearjoin.common.disk..",
            "nearjoin.records.store..",
            "nearjoin.net.transport..")
        .check(CLASSES);
  }

  @Test
  void clientsKnowNodesOnlyThroughTheirApi() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "nearjoin.client..", "nearjoin.client.ingest..", "nearjoin.client.sync..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "nearjoin.records.store..",
            "nearjoin.cluster.log..",
            "nearjoin.server.node..",
            "nearjoin.server.api..")
        .check(CLASSES);
  }

  /** Tests run whole clusters in one JVM. */
  @Test
  void noNodeOwnsTheProcess() {
    fields().that().areStatic().should().beFinal().check(CLASSES);
    noClasses()
        .that()
        .resideOutsideOfPackage("nearjoin.cli..")
        .should()
        .callMethod(System.class, "exit", int.class)
        .check(CLASSES);
  }

  /** A seed replays only what is given its time. The list of older classes may only shrink. */
  @Test
  void newCodeTakesItsClockFromItsCaller() throws IOException {
    Set<String> calls =
        Set.of(
            "java.lang.System.nanoTime",
            "java.lang.System.currentTimeMillis",
            "java.lang.Thread.sleep",
            "java.time.Instant.now");
    List<String> older =
        Files.readAllLines(Path.of("system-tests/src/test/resources/clock-readers.txt"));
    assertThat(
            CLASSES.stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(use -> calls.contains(use.getTargetOwner().getName() + "." + use.getName()))
                .map(use -> use.getOriginOwner().getName().replaceAll("^.*\\.|\\$.*$", ""))
                .filter(name -> !older.contains(name)))
        .isEmpty();
  }

  @Test
  void theManualListsThePackagesInOrderAndNamesRealClasses() throws IOException {
    String manual = Files.readString(Path.of("docs/internals/architecture.md"));
    assertThat(matches("(?m)^\\| `([a-z]+)` \\|", manual)).isEqualTo(PACKAGES);
    assertThat(matches("`((?:[a-z]+\\.)+[A-Z]\\w+)`", manual))
        .isNotEmpty()
        .allMatch(name -> CLASSES.contain("nearjoin." + name));
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(it -> it.group(1)).toList();
  }

  private static int height(JavaClass type) {
    return type.getPackageName().startsWith("nearjoin.") ? PACKAGES.indexOf(packageOf(type)) : -1;
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[1];
  }
}
