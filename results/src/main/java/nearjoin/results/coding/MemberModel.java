package nearjoin.results.coding;

import static nearjoin.common.codec.MixingCoder.magnitude;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.Vocabulary;

/**
 * Codes the members of one block as their differences from its pivot. Members tend to differ in the
 * same few tokens, such as a flat's floor and price, and a token that one adds resembles one that
 * it lacks.
 */
public final class MemberModel {
  /** So many of the pivot's tokens share a bit that says whether the member lacks any. */
  private static final int STRETCH = 64;

  private static final int MOST_REPLACED = 16;

  private final MixingCoder coder;
  private final WordModel words;
  private final List<String> pivot;
  private final int[] hashes;
  private final int[] shapes;
  private final int block;

  /** For each of the pivot's tokens, how many members lacked it, and which of the latest. */
  private final int[] lackCounts;

  private final int[] lackHistories;
  private final Vocabulary extraNumbers = new Vocabulary();
  private final List<String> extras = new ArrayList<>();
  private int members;

  /** The block's number tells it from the coder's other blocks. */
  public MemberModel(MixingCoder coder, List<String> pivot, int block) {
    this.coder = coder;
    this.pivot = pivot;
    this.block = block;
    words = new WordModel(coder);
    hashes = pivot.stream().mapToInt(String::hashCode).toArray();
    shapes = pivot.stream().mapToInt(MemberModel::shape).toArray();
    lackCounts = new int[pivot.size()];
    lackHistories = new int[pivot.size()];
  }

  /** The ascending places of the pivot's tokens that the next member lacks. A reader gives none. */
  public int[] codeMissing(int[] given) {
    IntArrayList missing = new IntArrayList();
    long pattern = 0;
    for (int from = 0; from < pivot.size(); from += STRETCH) {
      int to = Math.min(pivot.size(), from + STRETCH);
      coder.field(Fields.LACKS_ANY).given(block, from).given(magnitude(members), to - from);
      if (coder.bit(missing.size() < given.length && given[missing.size()] < to)) {
        for (int at = from; at < to; at++) {
          if (codeLacks(at, missing.size(), pattern, given)) {
            missing.add(at);
            pattern = 31 * pattern + at + 1;
          }
        }
      }
    }
    members++;
    return missing.toArray();
  }

  private boolean codeLacks(int at, int soFar, long pattern, int[] given) {
    int share = magnitude(lackCounts[at]) << 5 | magnitude(members);
    coder.field(Fields.LACKS).given(share, lackHistories[at] & 7).given(share, soFar, shapes[at]);
    coder.given(hashes[at]).given(block, at, pattern);
    coder.given(soFar, magnitude(pivot.size() - at), lackCounts[at] == 0 ? 0 : 1);
    boolean lacks = coder.bit(soFar < given.length && given[soFar] == at);
    lackCounts[at] += lacks ? 1 : 0;
    lackHistories[at] = lackHistories[at] << 1 | (lacks ? 1 : 0);
    return lacks;
  }

  /** The tokens that the same member adds, in their order. A reader gives none. */
  public List<String> codeExtra(int[] missing, List<String> given) {
    int pattern = Arrays.hashCode(missing);
    coder.field(Fields.EXTRA_COUNT).given(missing.length).given(block, missing.length);
    int count = coder.given(block, pattern).count(given.size());
    List<String> added = new ArrayList<>();
    int last = -1;
    int replaced = 0;
    boolean wasNew = false;
    while (added.size() < count) {
      String token = coder.isWriter() ? given.get(added.size()) : "";
      int number = coder.isWriter() ? extraNumbers.numberOf(token) : 0;
      int known = extras.size();
      coder
          .field(Fields.IS_NEW_EXTRA)
          .given(wasNew ? 1 : 0, count - added.size(), magnitude(known));
      coder.given(block, wasNew ? 1 : 0).given(block, pattern, last, count);
      wasNew = known == 0 || coder.bit(number == known);
      if (wasNew) {
        replaced = codeReplaced(missing, token, replaced);
        extras.add(words.code(token, replaced == 0 ? "" : pivot.get(missing[replaced - 1])));
        last = known;
      } else {
        coder.field(Fields.KNOWN_EXTRA).given(known, last).given(block).given(block, last);
        coder.given(block, pattern, last).given(magnitude(known), magnitude(last + 1));
        last = coder.below(known, number);
      }
      added.add(extras.get(last));
    }
    return added;
  }

  /** One more than the index of the missing token that is most like this one, or 0. */
  private int codeReplaced(int[] missing, String token, int before) {
    int choices = Math.min(MOST_REPLACED, missing.length);
    int best = 0;
    for (int i = 0, most = 1; i < choices && coder.isWriter(); i++) {
      int likeness = likeness(token, pivot.get(missing[i]));
      if (likeness > most) {
        most = likeness;
        best = i + 1;
      }
    }
    coder.field(Fields.REPLACED).given(choices, before).given(block, choices, before);
    return choices == 0 ? 0 : coder.below(choices + 1, best);
  }

  private static int likeness(String a, String b) {
    int shorter = Math.min(a.length(), b.length());
    int start = 0;
    while (start < shorter && a.charAt(start) == b.charAt(start)) {
      start++;
    }
    int end = 0;
    while (start + end < shorter
        && a.charAt(a.length() - 1 - end) == b.charAt(b.length() - 1 - end)) {
      end++;
    }
    return 2 * (start + end) + (shape(a) == shape(b) ? 2 : 0);
  }

  private static int shape(String token) {
    return token.isEmpty() ? 0 : token.length() << 5 | Character.getType(token.charAt(0));
  }
}
