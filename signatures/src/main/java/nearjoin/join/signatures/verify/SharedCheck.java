package nearjoin.join.signatures.verify;

import java.nio.CharBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.messages.Check;
import nearjoin.join.signatures.messages.CheckAnswer;
import nearjoin.join.signatures.signature.SignatureId;
import org.jspecify.annotations.Nullable;

/** A question that one or more pairs have for one record. Pairs with look-alikes often share it. */
final class SharedCheck {
  /** The longer tag is for digests that differ about one time in three. */
  private static final int SHORT_TAG_BITS = 6;

  private static final int LONG_TAG_BITS = 12;

  /** One of the pairs. Its sides are kept, since it gets new ones if it begins again. */
  private record Asker(Side own, Side other, boolean expectsEqualDigests) {}

  final Subject subject;
  private final Check question;
  private final List<Asker> askers = new ArrayList<>(1);

  private SharedCheck(Subject subject, Check question) {
    this.subject = subject;
    this.question = question;
  }

  static Collection<SharedCheck> allOf(Subject subject) {
    Map<List<Object>, SharedCheck> byTopic = new LinkedHashMap<>();
    for (Candidate pair : subject.candidates) {
      if (pair.awaits(subject)) {
        Check question = pair.question(subject);
        byTopic
            .computeIfAbsent(topicOf(question), _ -> new SharedCheck(subject, question))
            .askers
            .add(
                new Asker(
                    pair.sideOf(subject),
                    pair.sideOf(pair.other(subject)),
                    pair.expectsEqualDigests()));
      }
    }
    return byTopic.values();
  }

  Check.Wanted wanted() {
    return question.wanted();
  }

  /**
   * Of records that should have one digest, only one sends it, and the others confirm it. So a
   * record waits, and this returns null, if a partner that comes earlier can be asked. The earliest
   * of all never waits.
   */
  Check.@Nullable Wanted inTurn(IntPredicate isLate) {
    if (!(wanted() instanceof Check.Digest(char[] locator))
        || askers.stream().anyMatch(it -> it.own().owesDigest)) {
      return wanted();
    }
    boolean waits = false;
    for (Asker asker : askers) {
      Subject partner = asker.other().subject;
      CheckAnswer known = asker.other().remainder;
      if (known != null) {
        int tagBits = asker.expectsEqualDigests() ? SHORT_TAG_BITS : LONG_TAG_BITS;
        return new Check.Confirm(locator, known.digest(), tagBits);
      }
      // By a hash, so that each office sends its share of the digests.
      waits |=
          Hashes.mix(partner.id) < Hashes.mix(subject.id)
              && partner.tokens == null
              && !isLate.test(SignatureId.office(partner.id));
    }
    return waits ? null : wanted();
  }

  Check check(Check.Wanted wanted, boolean wantsName) {
    return new Check(question.place(), question.step(), question.dropped(), wanted, wantsName);
  }

  /**
   * A denial says nothing to a pair whose other end may have another digest than the denied one.
   */
  void accept(Check.Wanted asked, CheckAnswer answer) {
    for (Asker asker : askers) {
      CheckAnswer known = asker.other().remainder;
      if (!(asked instanceof Check.Confirm confirm)
          || answer.digest() == confirm.digest()
          || (known != null && known.digest() == confirm.digest())) {
        asker.own().accept(asked, answer);
      }
    }
  }

  /** Equal for two checks of one record that have the same answer. */
  private static List<Object> topicOf(Check check) {
    Object wanted =
        check.wanted() instanceof Check.Digest(char[] locator)
            ? CharBuffer.wrap(locator)
            : check.wanted();
    int step = check.dropped().length == 0 ? 0 : check.step();
    return List.of(step, IntBuffer.wrap(check.dropped()), wanted);
  }
}
