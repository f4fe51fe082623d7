package nearjoin.verdicts.carrying;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.resultstore.FieldDigests;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.Subject;

/** Digests of subjects' tokens, from their offices. */
record SubjectDigests(OfficeAnswers answers) {
  private static final String WHOLE = "";

  private enum Detail {
    WHOLE_RECORD,
    FIELDS,
    TEXTS
  }

  /** An answer has a digest for each field, or one under {@link #WHOLE}. */
  private record Digests(Position cutoff, Reading reading, Detail detail)
      implements OfficeAnswers.Question<Map<String, Long>> {
    @Override
    public Map<String, Map<String, Long>> ask(StoreContext context, String office, List<String> ids)
        throws InterruptedException {
      if (detail != Detail.WHOLE_RECORD) {
        return new FieldDigests(reading.settings(), cutoff, ids, detail == Detail.TEXTS)
            .ask(context, office);
      }
      return new TokenDigests(reading.settings(), List.of(cutoff), ids)
          .ask(context, office).entrySet().stream()
              .filter(it -> it.getValue()[0] != TokenDigests.UNKNOWN)
              .collect(Collectors.toMap(Map.Entry::getKey, it -> Map.of(WHOLE, it.getValue()[0])));
    }
  }

  /** Empty until the offices have answered, and {@link TokenDigests#UNKNOWN} if one cannot tell. */
  OptionalLong of(List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    return sums(names, shares, reading, Detail.WHOLE_RECORD).stream()
        .mapToLong(it -> it.isEmpty() ? TokenDigests.UNKNOWN : it.firstEntry().getValue() | 1)
        .findAny();
  }

  /** Empty until the offices have answered. It has no field if one cannot tell. */
  Optional<Fact.ByField> byField(
      List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    return byField(names, shares, reading, Detail.FIELDS);
  }

  /** Likewise, for {@link Fact.Texts}. */
  Optional<Fact.ByField> texts(List<Subject.Name> names, List<Fact.Share> shares, Reading reading) {
    return byField(names, shares, reading, Detail.TEXTS);
  }

  private Optional<Fact.ByField> byField(
      List<Subject.Name> names, List<Fact.Share> shares, Reading reading, Detail detail) {
    return sums(names, shares, reading, detail)
        .map(
            it ->
                new Fact.ByField(
                    reading, FieldDigests.areFewEnough(it.keySet()) ? it : new TreeMap<>()));
  }

  private Optional<SortedMap<String, Long>> sums(
      List<Subject.Name> names, List<Fact.Share> shares, Reading reading, Detail detail) {
    Map<String, Digests> questions = new HashMap<>();
    shares.forEach(
        it ->
            questions.put(
                it.office(),
                new Digests(it.cutoff(), reading.among(Stream.of(it.office())), detail)));
    return answers
        .of(names, office -> Objects.requireNonNull(questions.get(office)))
        .map(it -> sums(names, it));
  }

  private static SortedMap<String, Long> sums(
      List<Subject.Name> names, List<Optional<Map<String, Long>>> digests) {
    SortedMap<String, Long> sums = new TreeMap<>();
    for (int at = 0; at < names.size(); at++) {
      Map<String, Long> known = digests.get(at).orElse(Map.of());
      if (known.isEmpty()) {
        return new TreeMap<>();
      }
      long hash = names.get(at).hash();
      known.forEach((field, digest) -> sums.merge(field, Hashes.mix(hash ^ digest), Long::sum));
    }
    return sums;
  }
}
