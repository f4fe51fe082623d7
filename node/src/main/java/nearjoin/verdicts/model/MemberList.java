package nearjoin.verdicts.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.common.codec.Hashes;

/**
 * The names of all records of a cluster that has more than an event names. They are logged once for
 * any rule, in parts that fit into an entry. Their anchor is their own, so that reading a verdict
 * does not read them.
 */
public final class MemberList {
  private static final int NAMES_IN_A_PART = 500;

  private MemberList() {}

  /** Empty unless all are logged. */
  static Optional<List<Subject.Name>> of(VerdictView view, long records, int size) {
    List<Subject.Name> names = new ArrayList<>();
    for (VerdictHistory history : view.anchoredAt(anchor(records))) {
      history
          .events()
          .getFirst()
          .event()
          .fact(Fact.Members.class)
          .ifPresent(part -> names.addAll(part.names()));
    }
    names.sort(Subject.Name.ORDER);
    return Optional.of(names).filter(it -> it.size() == size);
  }

  /** The events that are lacking for a subject, if it needs any. */
  public static List<VerdictEvent> lacking(VerdictView view, Occurrence occurrence) {
    int size = occurrence.subject().judged().length;
    if (size <= VerdictEvent.NAMED_RECORDS) {
      return List.of();
    }
    long anchor = anchor(occurrence.subject().key().records(occurrence.rule()));
    List<Subject.Name> names = inStoredOrder(occurrence.names());
    Set<Subject.Key> logged =
        view.anchoredAt(anchor).stream().map(VerdictHistory::key).collect(Collectors.toSet());
    List<VerdictEvent> parts = new ArrayList<>();
    for (int from = 0; from < size; from += NAMES_IN_A_PART) {
      Subject.Key key = new Subject.Key(anchor, Hashes.mix(anchor + from));
      if (!logged.contains(key)) {
        List<Subject.Name> part = names.subList(from, Math.min(size, from + NAMES_IN_A_PART));
        parts.add(VerdictEvent.listing(key, occurrence.run().number(), new Fact.Members(part)));
      }
    }
    return parts;
  }

  /** Takes the names of an {@link Occurrence}, and orders them as {@link SubjectHistory#names}. */
  static List<Subject.Name> inStoredOrder(List<Subject.Name> names) {
    return names.size() <= VerdictEvent.NAMED_RECORDS
        ? names
        : names.stream().sorted(Subject.Name.ORDER).toList();
  }

  private static long anchor(long records) {
    return Hashes.mix(~records);
  }
}
