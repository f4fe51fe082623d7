package nearjoin.lab.bench;

import java.io.IOException;

/** The signals for which Java has no call. */
final class Signals {
  private Signals() {}

  static void pause(ProcessHandle process) throws IOException, InterruptedException {
    Tool.of("kill", "-STOP", Long.toString(process.pid())).run();
  }

  static void resume(ProcessHandle process) throws IOException, InterruptedException {
    Tool.of("kill", "-CONT", Long.toString(process.pid())).run();
  }
}
