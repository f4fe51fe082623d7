package nearjoin.entities;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import nearjoin.results.Deltas;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A block of 50,000 has over a billion pairs, so these tests end only if it is never expanded. */
class LargeBlockTest {
  private static final int MEMBERS = 50_000;

  private static Result result;

  @BeforeAll
  static void pairOneBlockUnderTwoRules() {
    Result one = Deltas.resultOf(List.of(), List.of(new Deltas(1).copies(MEMBERS, 1)));
    result = Result.of(new TreeMap<>(Map.of("x", one, "y", one)));
  }

  @Test
  void oneDistinctPairIsAConflictWithAShortPath() throws Exception {
    EntityTable table = judgedUnderOneRule(marks -> marks.distinctPair(0, MEMBERS - 1));

    Entity entity = new EntitySet(table).from(0).next();
    assertThat(entity.records().size()).isEqualTo(MEMBERS);
    assertThat(entity.isInConflict()).isTrue();
    for (Predicate<String> sees :
        List.<Predicate<String>>of(_ -> true, result.records().office(0)::equals)) {
      EntityGraph graph = new EntityGraphs(table, result, sees).of(entity, _ -> {});
      assertThat(graph.records().size()).isEqualTo(MEMBERS);
      assertThat(graph.conflicts(5))
          .singleElement()
          .satisfies(it -> assertThat(it.path()).hasSizeBetween(3, 4));
    }
  }

  @Test
  void aVerdictOnTheClusterLeavesOnlyThePairsThatHaveTheirOwn() throws Exception {
    EntityTable table =
        judgedUnderOneRule(
            marks -> {
              marks.distinctCluster(0);
              marks.sparedPair(0, MEMBERS - 1);
            });

    assertThat(new EntitySet(table).count()).isEqualTo(1);
    assertThat(new EntitySet(table).from(0).next().records())
        .extracting(RecordName::id)
        .containsExactly(result.records().id(0), result.records().id(MEMBERS - 1));
  }

  @Test
  void aNewMemberOfADistinctClusterTiesItsPartnersTogetherInConflict() throws Exception {
    EntityTable table =
        judgedUnderOneRule(marks -> marks.distinctPart(0, IntStream.range(1, MEMBERS).toArray()));

    Entity entity = new EntitySet(table).from(0).next();
    assertThat(entity.records().size()).isEqualTo(1 + result.clusters().partnerCount(0));
    assertThat(entity.isInConflict()).isTrue();
  }

  private static EntityTable judgedUnderOneRule(Consumer<Exclusions.Builder> verdicts)
      throws InterruptedException {
    Exclusions.Builder marks = new Exclusions.Builder();
    verdicts.accept(marks);
    Decision decision =
        Decision.of(
            EntityTable.EMPTY,
            result,
            it -> it.rule().equals("x") ? marks.build() : Exclusions.NONE,
            List.of());
    Recipe recipe = new Recipe(1, 7, null, null, result.digest(), null, 0, 1 << 20, 0, true);
    return new EntityUpdate(recipe, EntityTable.EMPTY, PagedFile::inMemory)
        .apply(Optional.empty(), result, decision);
  }
}
