package nearjoin.join.signatures.slices.hub;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that all of a hub's slices are about to write, and that its disk still shows free. */
public final class DiskClaims {
  final AtomicLong bytes = new AtomicLong();
}
