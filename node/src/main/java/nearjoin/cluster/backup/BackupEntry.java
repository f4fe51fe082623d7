package nearjoin.cluster.backup;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.cluster.resultstore.Digests;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * One file in a backup, which is a ZIP archive. The state comes last, so an archive that has it is
 * whole.
 *
 * @param digest of its content; empty for the state
 */
public record BackupEntry(Kind kind, String digest) {
  public static final BackupEntry STATE = new BackupEntry(Kind.STATE, "");

  /** Each has a folder in the archive. */
  public enum Kind {
    /** A manifest, or a file of the join's. */
    BLOB("blobs/", ""),
    RESULT("segments/", ".pages"),
    VERDICTS("verdicts/", ".pages"),
    ENTITIES("entities/", ".pages"),
    /** See {@link SavedState}. */
    STATE("state", "");

    private final String prefix;
    private final String suffix;

    Kind(String prefix, String suffix) {
      this.prefix = prefix;
      this.suffix = suffix;
    }
  }

  public static BackupEntry named(String name) {
    for (Kind kind : Kind.values()) {
      String digest = kind == Kind.STATE ? "()" : "([0-9a-f]{64})";
      Matcher match =
          Pattern.compile(kind.prefix + digest + Pattern.quote(kind.suffix)).matcher(name);
      if (match.matches()) {
        return new BackupEntry(kind, match.group(1));
      }
    }
    throw new NearjoinException(
        ErrorCode.BAD_INPUT, "A backup of the voters has no file like '" + name + "'.");
  }

  public String name() {
    return kind.prefix + digest + kind.suffix;
  }

  /** Returns the content if it is this entry's, and else throws {@code DAMAGED}. */
  public byte[] check(byte[] content) {
    if (kind == Kind.STATE) {
      var _ = SavedState.decode(content).state();
    } else if (!Digests.matches(digest, content)) {
      throw new NearjoinException(ErrorCode.DAMAGED, name() + " does not match its digest.");
    }
    return content;
  }
}
