package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;

/**
 * The build that a node runs. Nodes are upgraded one by one, so a release must hold back whatever
 * an older one would misread until {@link Roster#clusterVersion} shows that none is left.
 *
 * @param name such as {@code 0.4.0}
 * @param version the highest cluster version that it can take part in
 */
public record Release(@JsonProperty("name") String name, @JsonProperty("version") int version) {
  /** That of release 0.4.0, the first whose nodes work with a later release's. */
  public static final int FIRST_VERSION = 1;

  /** That of release 0.5.0. */
  public static final int SECOND_VERSION = 2;

  /** That of release 0.6.0. */
  public static final int THIRD_VERSION = 3;

  public static final Release THIS =
      new Release(
          Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "(not packaged)"),
          THIRD_VERSION);
}
