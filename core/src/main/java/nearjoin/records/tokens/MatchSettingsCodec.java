package nearjoin.records.tokens;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;

/**
 * Match settings between nodes, behind a mark of the rules by which the writer makes tokens and of
 * its join protocol. Nodes that differ in either would lose pairs silently, so the reader refuses.
 *
 * <pre>
 * mark       4 bytes; another for each revision, for a rule that covers only some records,
 *            for one with fields that must agree, and for one by roles
 * threshold  p, then q, as numbers
 * gram       a number: the N of qgram:N, or 0 for words
 * values     1 for as-written, 0 for canonical; plus 2 for a rule's settings, 4 for an agreement,
 *            and 8 for roles
 * fields     a count, then each as text
 * rule       only for a rule: its name, and its {@link Coverage}
 * same       only with an {@link Agreement}: a list of each field's names, and one of placeholders
 * roles      only {@link ByRole}: its placeholders, and a flag for whether an office's map follows
 * </pre>
 *
 * The default settings are the mark and {@code 04 05 00 00 00}.
 */
public final class MatchSettingsCodec {
  private static final int MARK_BYTES = 4;
  private static final int OF_RULE = 2;
  private static final int WITH_AGREEMENT = 4;
  private static final int BY_ROLE = 8;

  private final String protocol;

  /** By revision. */
  private final long[] marks;

  private final long[] marksWithCoverage;
  private final long[] marksWithAgreement;
  private final long[] marksByRole;

  /**
   * @param protocol names the join protocol, and changes with anything that nodes must agree on
   */
  public MatchSettingsCodec(String protocol) {
    this.protocol = protocol;
    marks = marksEndingIn("");
    marksWithCoverage = marksEndingIn(", " + Coverage.VERSION);
    marksWithAgreement = marksEndingIn(", " + Coverage.VERSION + ", " + Agreement.VERSION);
    marksByRole = marksEndingIn(", " + Agreement.VERSION + ", " + ColumnRole.VERSION);
  }

  public ByteWriter write(ByteWriter out, MatchSettings settings) {
    out.fixed(markOf(settings), MARK_BYTES);
    out.number(settings.threshold().p()).number(settings.threshold().q());
    Coverage coverage = settings.requireOneRule().coverage();
    Agreement same = settings.same();
    ByRole byRole = settings.byRole();
    out.number(settings.gramLength());
    out.number(
        (settings.values() == Values.AS_WRITTEN ? 1 : 0)
            + (coverage == null ? 0 : OF_RULE)
            + (same == null ? 0 : WITH_AGREEMENT)
            + (byRole == null ? 0 : BY_ROLE));
    out.list(settings.fields(), out::text);
    if (coverage != null) {
      coverage.write(out.text(settings.rule()));
    }
    if (same != null) {
      same.write(out);
    }
    if (byRole == null) {
      return out;
    }
    ColumnMaps columns = settings.columns();
    byRole.write(out).flag(columns != null);
    return columns == null ? out : columns.sole().write(out);
  }

  public MatchSettings read(ByteReader in) {
    long found = in.fixed(MARK_BYTES);
    for (int revision = 0; revision < marks.length; revision++) {
      if (found == marks[revision]
          || found == marksWithCoverage[revision]
          || found == marksWithAgreement[revision]
          || found == marksByRole[revision]) {
        MatchSettings settings = readUnmarked(in, revision);
        if (found == markOf(settings)) {
          return settings;
        }
      }
    }
    throw new NearjoinException(
        ErrorCode.ORDER_MISMATCH,
        "This node orders tokens by other rules than the leader (%s, %s). Run one release of nearjoin on every node."
            .formatted(rulesOf(MatchSettings.LATEST_REVISION), Coverage.VERSION));
  }

  private long markOf(MatchSettings settings) {
    if (settings.byRole() != null) {
      return marksByRole[settings.revision()];
    } else if (settings.same() != null) {
      return marksWithAgreement[settings.revision()];
    }
    Coverage coverage = settings.coverage();
    return (coverage == null || coverage.coversAll() ? marks : marksWithCoverage)
        [settings.revision()];
  }

  private long[] marksEndingIn(String suffix) {
    return IntStream.rangeClosed(0, MatchSettings.LATEST_REVISION)
        .mapToLong(revision -> markOf(rulesOf(revision) + suffix))
        .toArray();
  }

  private String rulesOf(int revision) {
    return protocol + ", " + Tokeniser.version(revision);
  }

  private static long markOf(String rules) {
    return Hashes.digest(new ByteWriter().text(rules).toBytes()) >>> 32;
  }

  private static MatchSettings readUnmarked(ByteReader in, int revision) {
    Threshold threshold = new Threshold(in.smallNumber(), in.smallNumber());
    String tokeniser = MatchSettings.tokeniserOf(in.smallNumber());
    int flags = in.below(2 * BY_ROLE);
    Values values = flags % 2 == 1 ? Values.AS_WRITTEN : Values.CANONICAL;
    List<String> fields = in.list(in::text);
    MatchSettings plain =
        (flags & OF_RULE) == 0
            ? new MatchSettings(threshold, tokeniser, fields, values)
            : new MatchSettings(
                threshold,
                tokeniser,
                fields,
                values,
                in.text(),
                Coverage.read(in),
                List.of(),
                revision,
                null,
                null,
                null);
    MatchSettings rule = (flags & WITH_AGREEMENT) == 0 ? plain : plain.withSame(Agreement.read(in));
    if ((flags & BY_ROLE) != 0) {
      rule = rule.withRoles(ByRole.read(in), null).through(in.flag() ? ColumnMap.read(in) : null);
    }
    return rule.inRevision(revision);
  }
}
