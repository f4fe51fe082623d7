package nearjoin.verify;

import java.util.List;
import java.util.Optional;
import nearjoin.codec.ByteReader;
import nearjoin.codec.ByteWriter;
import nearjoin.protocol.Tally;

/**
 * A judge's declaration that its part is decided.
 *
 * @param received its own tally of what it fetched, shard by shard
 * @param verified how many distinct pairs needed a verdict
 */
public record Rulings(List<Tally> received, int verified, Matches matches) {
  public static byte[] encode(Optional<Rulings> rulings) {
    ByteWriter out = new ByteWriter().flag(rulings.isPresent());
    rulings.ifPresent(
        given -> {
          out.list(given.received, tally -> tally.write(out)).number(given.verified);
          given.matches.write(out);
        });
    return out.toBytes();
  }

  public static Optional<Rulings> read(ByteReader in) {
    return in.flag()
        ? Optional.of(
            new Rulings(in.list(() -> Tally.read(in)), in.smallNumber(), Matches.read(in)))
        : Optional.empty();
  }
}
