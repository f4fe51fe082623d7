package nearjoin.join.shared;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Version;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta.Member;

/** Asks how a record's tokens differ from a pivot set. With an empty pivot, that ships them all. */
public final class Differences implements RecordQuery<List<String>, Member> {
  private final Ids ids = new Ids();

  @Override
  public boolean isText() {
    return true;
  }

  /** Each pivot is spelt out once, where it first occurs. */
  @Override
  public void writeQuestions(List<List<String>> pivots, ByteWriter out) {
    IdentityHashMap<List<String>, Integer> numbers = new IdentityHashMap<>();
    for (List<String> pivot : pivots) {
      Integer known = numbers.putIfAbsent(pivot, numbers.size());
      out.number(known == null ? numbers.size() - 1 : known);
      if (known == null) {
        out.list(pivot, out::text);
      }
    }
  }

  @Override
  public List<List<String>> readQuestions(ByteReader in, int count) {
    List<List<String>> known = new ArrayList<>();
    return Stream.generate(() -> readPivot(in, known)).limit(count).toList();
  }

  @Override
  public void answer(List<String> pivot, Version version, Context context, ByteWriter out) {
    List<String> tokens = context.tokeniser().tokenise(version.fields()).tokens();
    Member member = between(pivot, new RecordRef("", version.sequence(), version.id(), ""), tokens);
    ids.answer(true, version, context, out);
    out.ascending(Arrays.stream(member.missing()).asLongStream().toArray());
    out.list(member.extra(), out::text);
  }

  public static Member between(List<String> pivot, RecordRef record, List<String> tokens) {
    Set<String> extra = new LinkedHashSet<>(tokens);
    int[] missing =
        IntStream.range(0, pivot.size()).filter(i -> !extra.remove(pivot.get(i))).toArray();
    return new Member(record, missing, List.copyOf(extra));
  }

  @Override
  public Member readAnswer(List<String> pivot, String office, long sequence, ByteReader in) {
    RecordRef record = ids.readAnswer(true, office, sequence, in);
    long[] places = in.ascending();
    if (places.length > 0 && places[places.length - 1] >= pivot.size()) {
      throw ByteReader.malformed("a missing token that the pivot does not have");
    }
    int[] missing = Arrays.stream(places).mapToInt(Math::toIntExact).toArray();
    return new Member(record, missing, in.list(in::text));
  }

  private static List<String> readPivot(ByteReader in, List<List<String>> known) {
    int number = in.below(known.size() + 1);
    if (number == known.size()) {
      known.add(in.list(in::text));
    }
    return known.get(number);
  }
}
