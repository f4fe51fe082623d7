package nearjoin.faults;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;

/**
 * The tests' class path as jars, as a release has it. A node keeps its jars open. From a folder, it
 * would need a descriptor for each new class, and the JVM never tries a missing class again.
 */
final class PackagedClasses {
  private PackagedClasses() {}

  /** Writes the jars into the folder, and returns the JVM option that selects them. */
  static String javaOption(Path folder) throws IOException {
    Files.createDirectories(folder);
    List<String> jars = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (Files.isRegularFile(Path.of(entry))) {
        jars.add(entry);
      } else if (!entry.isEmpty() && Files.isDirectory(Path.of(entry))) {
        jars.add(pack(entry, folder.resolve(jars.size() + ".jar").toString()));
      }
    }
    String option = "-cp \"" + String.join(File.pathSeparator, jars) + "\"";
    return "@" + Files.writeString(folder.resolve("class-path"), option);
  }

  private static String pack(String classes, String jar) throws IOException {
    ToolProvider tool = ToolProvider.findFirst("jar").orElseThrow();
    if (tool.run(System.out, System.err, "-c0f", jar, "-C", classes, ".") != 0) {
      throw new IOException("Cannot pack " + classes + ".");
    }
    return jar;
  }
}
