package nearjoin.client;

/** Lets tests of other packages see the retries that a client makes by itself. */
public final class WatchedRetries {
  private WatchedRetries() {}

  public static OfficeClient of(OfficeClient office, Runnable onRetry) {
    return office.onRetry(onRetry);
  }
}
