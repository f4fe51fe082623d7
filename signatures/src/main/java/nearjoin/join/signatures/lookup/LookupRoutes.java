package nearjoin.join.signatures.lookup;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Versioned;
import nearjoin.net.transport.Route;

/** The requests of checks. Each begins with its version. */
final class LookupRoutes {
  static final Route BASIS = new Route(114, "checks");
  static final Route PROBE = new Route(115, "checks");

  /** From a holder to an office: for the asker's {@link Draft}, or with a {@link ScoreRequest}. */
  static final Route VERIFY = new Route(116, "checks");

  static final Route SLICE = new Route(117, "checks");

  /** From a holder to the asker, with its ticket: for the {@link Frontier} that a probe names. */
  static final Route FRONTIER = new Route(119, "checks");

  private static final int VERSION = 1;

  private LookupRoutes() {}

  static ByteWriter writer() {
    return Versioned.writer(VERSION);
  }

  static ByteReader reader(byte[] request) {
    return Versioned.reader(request, VERSION, LookupRoutes.class);
  }
}
