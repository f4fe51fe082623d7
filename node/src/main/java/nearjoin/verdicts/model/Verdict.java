package nearjoin.verdicts.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * What an auditor made of a pair or a cluster.
 *
 * @param finding null if it is only assigned
 * @param by the name of the auditor's credential
 * @param run the run that the auditor was looking at
 * @param assignee who is to look into it
 */
public record Verdict(
    @Nullable Finding finding,
    String note,
    String by,
    Instant at,
    long run,
    @Nullable String assignee) {
  static final int MAX_NOTE_CHARACTERS = 1000;

  private static final int MAX_ASSIGNEE_CHARACTERS = 200;

  /** Stored by their places here. */
  public enum Finding {
    @JsonProperty("duplicate")
    DUPLICATE,
    @JsonProperty("distinct")
    DISTINCT,
    @JsonProperty("unsure")
    UNSURE
  }

  public Verdict {
    requireAtMost("A note", note, MAX_NOTE_CHARACTERS);
    assignee = assignee == null || assignee.isEmpty() ? null : assignee;
    requireAtMost("An assignee", Objects.requireNonNullElse(assignee, ""), MAX_ASSIGNEE_CHARACTERS);
    // As it will read once it is stored.
    note = new String(note.getBytes(UTF_8), UTF_8);
    at = at.truncatedTo(ChronoUnit.SECONDS);
  }

  public boolean differsOnlyInAssigneeFrom(@Nullable Verdict other) {
    return other != null && equals(other.assignedTo(assignee));
  }

  /** Whether the same auditor said the same, at any time. */
  public boolean saysTheSameAs(@Nullable Verdict other) {
    return other != null
        && equals(new Verdict(other.finding, other.note, other.by, at, run, other.assignee));
  }

  /** This verdict, with an earlier one's assignee unless it has its own. */
  public Verdict keepingAssigneeOf(@Nullable Verdict earlier) {
    return earlier == null || assignee != null
        ? this
        : new Verdict(finding, note, by, at, run, earlier.assignee);
  }

  /** Voters below cluster version 4 count UTF-16 units, and cannot decode a longer note. */
  public boolean fitsEarlierReleases() {
    return note.length() <= MAX_NOTE_CHARACTERS;
  }

  public Verdict withoutNote() {
    return new Verdict(finding, "", by, at, run, assignee);
  }

  public Verdict assignedTo(@Nullable String other) {
    return new Verdict(finding, note, by, at, run, other);
  }

  private static void requireAtMost(String what, String text, int characters) {
    int found = text.codePointCount(0, text.length());
    if (found > characters) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "%s has at most %d characters; found %d.".formatted(what, characters, found));
    }
  }
}
