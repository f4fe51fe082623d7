package nearjoin.lab.bench;

/** A clean-up that runs once: when this is closed, or if the program is stopped before that. */
final class ExitHook implements AutoCloseable {
  private final Runnable cleanUp;
  private final Thread hook = new Thread(this::runOnce);
  private boolean done;

  ExitHook(Runnable cleanUp) {
    this.cleanUp = cleanUp;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    runOnce();
  }

  private synchronized void runOnce() {
    if (!done) {
      done = true;
      cleanUp.run();
    }
  }
}
