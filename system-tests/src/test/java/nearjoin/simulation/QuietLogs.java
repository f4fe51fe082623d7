package nearjoin.simulation;

import java.util.List;
import java.util.logging.Handler;
import java.util.logging.Logger;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Keeps the complaints of many stricken nodes from burying a test's own output. */
public final class QuietLogs implements BeforeEachCallback, AfterEachCallback {
  private final Logger root = Logger.getLogger("");
  private final List<Handler> silenced;

  public QuietLogs(boolean quiet) {
    silenced = quiet ? List.of(root.getHandlers()) : List.of();
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    silenced.forEach(root::removeHandler);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    silenced.forEach(root::addHandler);
  }
}
