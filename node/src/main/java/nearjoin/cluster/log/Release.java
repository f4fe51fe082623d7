package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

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

  /** That of the build 46065827. */
  public static final int THIRD_VERSION = 3;

  /** That of release 0.6.0. */
  public static final int FOURTH_VERSION = 4;

  /** That of release 0.7.0. */
  public static final int FIFTH_VERSION = 5;

  /** The oldest cluster version of a node that this one speaks to. */
  private static final int OLDEST_PEER = SECOND_VERSION;

  public static final Release THIS =
      new Release(
          Objects.requireNonNullElse(
              Release.class.getPackage().getImplementationVersion(), "(not packaged)"),
          FIFTH_VERSION);

  /** Present if a node that runs this release is too old to take part. */
  public Optional<String> whyRefused(String office) {
    return version < OLDEST_PEER
        ? Optional.of(
            "%s runs release %s, and nodes work only with 0.5.0 or later. Upgrade it."
                .formatted(office, name))
        : Optional.empty();
  }

  /** Throws {@code NOT_READY}, since an upgrade ends the refusal. */
  public void requireSupported(String office) {
    Optional<String> why = whyRefused(office);
    if (why.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, why.get());
    }
  }

  /** What to say of a node that was put back on this release after the cluster had left it. */
  public String whyOutdated(String office) {
    return "%s runs release %s, and every node has had a later one. Upgrade it."
        .formatted(office, name);
  }
}
