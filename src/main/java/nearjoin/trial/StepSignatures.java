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
    return out.number(count()).list(steps, list -> write(list, out));
  }

  static StepSignatures read(ByteReader in) {
    int count = in.count();
    List<SignatureList> steps = in.list(() -> read(count, in));
    if (steps.isEmpty()) {
      throw ByteReader.malformed("signatures of no step");
    }
    return new StepSignatures(steps);
  }

  private static void write(SignatureList list, ByteWriter out) {
    for (int index = 0; index < list.count(); index++) {
      IntStream places = IntStream.range(list.start(index), list.start(index + 1));
      out.number(list.size(index)).ascending(places.mapToLong(at -> list.ranks()[at]).toArray());
    }
  }

  private static SignatureList read(int count, ByteReader in) {
    var list = new SignatureList();
    for (int index = 0; index < count; index++) {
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
