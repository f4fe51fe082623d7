package nearjoin.lab.local;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * One node of a local cluster.
 *
 * @param place its number, from which its two ports follow
 * @param head whether it stands for a central site, with all the machine's cores
 * @param lean whether its JVM is tuned for footprint instead of speed
 * @param hub whether it has no records. All hubs are at one site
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hub) {

  /** By name alone: the machine that writes the folder may not know the other hosts. */
  boolean isOnLoopback() {
    return host.matches("localhost|127(\\.[0-9]{1,3}){3}");
  }
}
