package nearjoin.cli.text;

import nearjoin.cluster.log.Release;
import picocli.CommandLine.IVersionProvider;

/** Names this release, and the Java release. */
public final class VersionText implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {
      "nearjoin %s, on Java %s".formatted(Release.THIS.name(), Runtime.version())
    };
  }
}
