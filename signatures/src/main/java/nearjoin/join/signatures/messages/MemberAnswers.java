package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.join.shared.Differences;
import nearjoin.join.shared.Pivots;
import nearjoin.join.shared.PowerSums;
import nearjoin.records.tokens.TokenSet;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.coding.MemberModel;
import nearjoin.results.coding.WordModel;

/**
 * The answer to a {@link MemberRequest}, for as many of its first versions as {@code ids} has.
 *
 * <p>For each block, the office takes the tokens that most of its members have as their
 * <em>base</em>. It names those that the pivot has by a {@link PivotSketch.Shared}, and spells out
 * the others. Then come the members, as differences from the base.
 */
public record MemberAnswers(IdAnswers ids, byte[] code) {
  /** How many of the pivot's tokens a base lacks. The models' own fields have lower numbers. */
  private static final MixingCoder.Field LACKED = new MixingCoder.Field(63);

  /** An office's members of one block, as differences from their base. */
  public record Group(List<String> base, List<Member> members) {}

  public static MemberAnswers of(
      MemberRequest asked, List<RecordRef> records, List<TokenSet> tokens) {
    MixingCoder out = MixingCoder.writer(records.size());
    for (int block = 0; block < asked.groups().size(); block++) {
      int[] members = answered(asked, block, records.size());
      if (members.length > 0) {
        List<String> base =
            Pivots.majority(
                Arrays.stream(
                        Pivots.spread(
                            Arrays.stream(members).asLongStream().toArray(), Pivots.MOST_SAMPLES))
                    .mapToObj(it -> tokens.get((int) it).tokens())
                    .toList());
        writeBase(base, asked.pivots().get(block), out);
        MemberModel model = new MemberModel(out, base, block);
        for (int at : members) {
          Member member = Differences.between(base, records.get(at), tokens.get(at).tokens());
          model.codeExtra(model.codeMissing(member.missing()), member.extra());
        }
      }
    }
    return new MemberAnswers(IdAnswers.of(records, false), out.finish());
  }

  /**
   * One group for each block of the request. They end early, before a block whose sums have misled
   * the office. That one must be asked about with an empty pivot.
   */
  public List<Group> read(MemberRequest asked, List<List<String>> pivots, String office) {
    List<RecordRef> records = ids.read(office, asked.versions().names());
    MixingCoder in = MixingCoder.reader(code);
    List<Group> groups = new ArrayList<>();
    for (int block = 0; block < pivots.size(); block++) {
      int[] answered = answered(asked, block, records.size());
      Optional<List<String>> base =
          answered.length == 0 ? Optional.of(List.of()) : readBase(pivots.get(block), in);
      if (base.isEmpty()) {
        break;
      }
      MemberModel model = new MemberModel(in, base.get(), block);
      List<Member> members = new ArrayList<>();
      for (int at : answered) {
        int[] missing = model.codeMissing(new int[0]);
        members.add(new Member(records.get(at), missing, model.codeExtra(missing, List.of())));
      }
      groups.add(new Group(base.get(), members));
    }
    return groups;
  }

  public byte[] encode() {
    return Versioned.writer(1).bytes(ids.encode()).raw(code).toBytes();
  }

  public static MemberAnswers decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, MemberAnswers.class);
    return new MemberAnswers(IdAnswers.decode(in.bytes()), in.raw(in.remaining()));
  }

  private static int[] answered(MemberRequest asked, int block, int count) {
    return Arrays.stream(asked.groups().get(block)).filter(it -> it < count).toArray();
  }

  private static void writeBase(List<String> base, PivotSketch pivot, MixingCoder out) {
    List<String> shared = pivot.sharedWith(base);
    if (out.raw(shared.isEmpty() ? 0 : 1, 1) == 1) {
      PivotSketch.Shared named = pivot.name(shared);
      out.field(LACKED).number(named.sums().length);
      for (char sum : named.sums()) {
        out.raw(sum, Character.SIZE);
      }
      out.raw(named.digest(), Long.SIZE);
    }
    Set<String> known = Set.copyOf(shared);
    new WordModel(out).code(base.stream().filter(it -> !known.contains(it)).toList());
  }

  private static Optional<List<String>> readBase(List<String> pivot, MixingCoder in) {
    Optional<List<String>> shared = Optional.of(List.of());
    if (in.raw(0, 1) == 1) {
      char[] sums = new char[in.field(LACKED).below(Math.min(PowerSums.MOST, pivot.size()), 0)];
      for (int i = 0; i < sums.length; i++) {
        sums[i] = (char) in.raw(0, Character.SIZE);
      }
      shared = new PivotSketch.Shared(sums, in.raw(0, Long.SIZE)).among(pivot);
    }
    return shared.map(
        known ->
            Stream.concat(known.stream(), new WordModel(in).code(List.of()).stream())
                .sorted()
                .toList());
  }
}
