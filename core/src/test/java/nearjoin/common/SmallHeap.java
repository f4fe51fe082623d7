package nearjoin.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;

/** Runs a scenario in a JVM of its own, which exits if it runs out of heap, as a node does. */
public final class SmallHeap {
  private SmallHeap() {}

  /** The scenario is a static method that takes the folder. */
  public static void run(int heapMb, Class<?> test, String scenario, Path folder)
      throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMb + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=2",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeap.class.getName(),
                test.getName(),
                scenario,
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    int status = 1;
    try {
      Method scenario = Class.forName(arguments[0]).getDeclaredMethod(arguments[1], Path.class);
      scenario.setAccessible(true);
      scenario.invoke(null, Path.of(arguments[2]));
      status = 0;
    } catch (ReflectiveOperationException e) {
      System.getLogger(SmallHeap.class.getName()).log(System.Logger.Level.ERROR, "It failed.", e);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
