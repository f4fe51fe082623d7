package nearjoin.suggest.model;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.ByRole;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.suggest.pairs.Likeness;
import nearjoin.suggest.pairs.Sketch;

/**
 * A rule that might be suggested. It has a bit for each role, by its place in the sketches.
 *
 * <p>It counts grams. Whole words would leave many records with a token or two, whose signatures
 * cannot tell them from strangers, so that a run would fetch all their tokens.
 *
 * @param needsAll whether it covers only records that have every role that counts
 * @param step its threshold, in {@link #STEPS} of 1
 */
public record Draft(int same, int counted, boolean needsAll, int step) {
  static final int STEPS = 20;

  /** The place of each bit. */
  static IntStream places(int bits) {
    return IntStream.range(0, Integer.SIZE).filter(it -> (bits >>> it & 1) == 1);
  }

  public boolean finds(Likeness pair) {
    int overlap = places(counted).map(it -> pair.overlap(it, true)).sum();
    return places(same).allMatch(pair::agreeIn)
        && (!needsAll || places(counted).allMatch(pair::bothHave))
        && overlap > 0
        && STEPS * overlap >= step * places(counted).map(it -> pair.union(it, true)).sum();
  }

  /** Such as "same postcode". */
  public String name(List<ColumnRole> roles) {
    return "same " + String.join(" and ", labels(same, roles)).replace('_', ' ');
  }

  public Rule toRule(
      String name, List<ColumnRole> roles, Function<ColumnRole, List<String>> placeholders) {
    List<String> none =
        places(same | counted)
            .mapToObj(roles::get)
            .flatMap(it -> placeholders.apply(it.whole()).stream())
            .distinct()
            .toList();
    Map<String, List<String>> where = new LinkedHashMap<>();
    labels(needsAll ? counted : 0, roles).forEach(it -> where.put(it, List.of("*")));
    return new Rule(
        name,
        where,
        Map.of(),
        labels(counted, roles),
        "qgram:" + Sketch.GRAM_LENGTH,
        Threshold.parse(BigDecimal.valueOf(step).divide(BigDecimal.valueOf(STEPS)).toPlainString()),
        null,
        new Agreement(labels(same, roles).stream().map(List::of).toList(), List.of()),
        new ByRole(none));
  }

  private static List<String> labels(int bits, List<ColumnRole> roles) {
    return places(bits).mapToObj(it -> roles.get(it).toString()).toList();
  }
}
