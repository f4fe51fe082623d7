package nearjoin.cluster.log;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What a voter's contact with an office shows of the office's copies, so that it notices a change
 * that it has missed.
 *
 * @param credentials the {@link CredentialTable#tag} of the office's share
 */
public record CopyVersions(long rosterVersion, int credentials) {

  public static CopyVersions of(LogState state, String office) {
    return new CopyVersions(state.roster().version(), credentialsOf(state, office));
  }

  public static int credentialsOf(LogState state, String office) {
    return CredentialTable.tag(state.credentials().shareOf(office, state.roster()));
  }

  public ByteWriter write(ByteWriter out) {
    return out.number(rosterVersion).fixed(credentials, Integer.BYTES);
  }

  public static CopyVersions read(ByteReader in) {
    return new CopyVersions(in.number(), (int) in.fixed(Integer.BYTES));
  }
}
