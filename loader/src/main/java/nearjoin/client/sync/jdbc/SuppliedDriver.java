package nearjoin.client.sync.jdbc;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.List;
import java.util.ServiceLoader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A JDBC driver in the operator's jars. It is loaded by a pass, so that a failure is that pass's.
 */
public final class SuppliedDriver {
  private final ServerUrl url;
  private final List<Path> jars;
  private @Nullable Driver loaded;

  public SuppliedDriver(ServerUrl url, List<Path> jars) {
    this.url = url;
    this.jars = jars;
  }

  public synchronized Driver get() throws SQLException {
    if (loaded == null) {
      loaded = load();
    }
    return loaded;
  }

  private Driver load() throws SQLException {
    URL[] places = new URL[jars.size()];
    for (int i = 0; i < places.length; i++) {
      try {
        places[i] = jars.get(i).toRealPath().toUri().toURL();
      } catch (IOException e) {
        throw DatabaseFailure.unreadable(jars.get(i), e);
      }
    }
    ClassLoader loader = new URLClassLoader(places, ClassLoader.getPlatformClassLoader());
    for (Driver driver : ServiceLoader.load(Driver.class, loader)) {
      if (driver.acceptsURL(url.text())) {
        return driver;
      }
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        No driver takes this URL. A database is jdbc:postgresql://HOST:PORT/NAME or jdbc:sqlite:FILE; \
        for another kind, name its JDBC driver with --driver JAR.""");
  }
}
