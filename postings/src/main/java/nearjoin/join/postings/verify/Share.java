package nearjoin.join.postings.verify;

import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.RetryingOfficeClient;

/**
 * One judge's part of one shard's candidate pairs. A pair's part follows from its lower name alone,
 * so the several shards that propose it all send it to the same judge.
 *
 * @param state names the owner's attempt that found them
 */
public record Share(long state, int part, int parts) {
  /** Neighbouring names stay together, since they are sent as gaps. */
  private static final int RUN_BITS = 10;

  /** The judge's side. Empty if the owner has restarted since, and so has lost the candidates. */
  Optional<Candidates> fetch(RetryingOfficeClient offices, String owner)
      throws InterruptedException {
    ByteReader answer = new ByteReader(offices.ask(owner, JoinRoutes.CANDIDATES, encode()));
    return answer.flag() ? Optional.of(Candidates.read(answer)) : Optional.empty();
  }

  /** The owner's side. */
  public byte[] answer(Optional<Candidates> found) {
    ByteWriter out = new ByteWriter().flag(found.isPresent());
    found.map(this::of).ifPresent(share -> share.write(out));
    return out.toBytes();
  }

  public byte[] encode() {
    return new ByteWriter().fixed(state, Long.BYTES).number(part).number(parts).toBytes();
  }

  public static Share read(ByteReader in) {
    Share share = new Share(in.fixed(Long.BYTES), in.smallNumber(), in.smallNumber());
    if (share.part >= share.parts) {
      throw ByteReader.malformed(share.toString());
    }
    return share;
  }

  private Candidates of(Candidates all) {
    Candidates.Builder share = new Candidates.Builder();
    all.forEachPair(
        (a, b) -> {
          if (Math.floorMod(Hashes.mix(a >>> RUN_BITS), parts) == part) {
            share.addPair(a, b);
          }
        });
    return share.build();
  }
}
