package nearjoin.trial;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;

/** Some records' signatures at each step of the join. All lists hold the same records. */
record StepSignatures(List<SignatureList> steps) {
  static StepSignatures none(Plan plan) {
    return new StepSignatures(Stream.generate(SignatureList::new).limit(plan.steps()).toList());
  }

  int count() {
    return steps.getFirst().count();
  }

  void sign(TokenSet tokens, Signer signer) {
    for (int step = 0; step < steps.size(); step++) {
      signer.sign(tokens, step, steps.get(step));
    }
  }

  void addAll(StepSignatures other) {
    for (int step = 0; step < steps.size(); step++) {
      for (int index = 0; index < other.count(); index++) {
        steps.get(step).add(other.steps.get(step), index);
      }
    }
  }

  ByteWriter write(ByteWriter out) {
    return out.list(steps, list -> write(list, out));
  }

  static StepSignatures read(ByteReader in) {
    List<SignatureList> steps = in.list(() -> readStep(in));
    if (steps.stream().map(SignatureList::count).distinct().count() != 1) {
      throw ByteReader.malformed("steps that do not hold the same records");
    }
    return new StepSignatures(steps);
  }

  private static void write(SignatureList list, ByteWriter out) {
    out.number(list.count());
    for (int index = 0; index < list.count(); index++) {
      IntStream places = IntStream.range(list.start(index), list.start(index + 1));
      out.number(list.size(index)).ascending(places.mapToLong(at -> list.ranks()[at]).toArray());
    }
  }

  private static SignatureList readStep(ByteReader in) {
    var list = new SignatureList();
    for (int left = in.count(); left > 0; left--) {
      int size = in.smallNumber();
      long[] numbers = in.ascending();
      if (numbers.length == 0) {
        throw ByteReader.malformed("an empty signature");
      }
      char[] ranks = new char[numbers.length];
      for (int at = 0; at < ranks.length; at++) {
        ranks[at] = (char) numbers[at];
      }
      list.add(size, ranks, 0, ranks.length);
    }
    return list;
  }
}
