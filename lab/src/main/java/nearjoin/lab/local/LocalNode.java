package nearjoin.lab.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster.
 *
 * @param place its number, from which its two ports follow
 * @param head whether it stands for a central site, with all the machine's cores
 * @param lean whether its JVM is tuned for footprint instead of speed
 * @param site a hub's, and null for an office
 */
record LocalNode(
    String office,
    String host,
    int place,
    boolean voter,
    boolean ownerFit,
    int heapMb,
    boolean lean,
    boolean head,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String site) {
  static final String FIRST_SITE = "head";

  boolean hub() {
    return site != null;
  }

  /** By name alone: the machine that writes the folder may not know the other hosts. */
  boolean isOnLoopback() {
    return host.matches("localhost|127(\\.[0-9]{1,3}){3}");
  }
}
