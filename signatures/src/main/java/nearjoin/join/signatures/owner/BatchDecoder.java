package nearjoin.join.signatures.owner;

import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Decodes batches in a given room. An office sizes them by its own heap, which may be far larger.
 */
public record BatchDecoder(Plan plan, OwnerHeap.Share heap) {
  /** Signatures that are being decoded take up to so many times their final size. */
  private static final double GROWTH = 1.7;

  /** Throws {@code OVER_LIMIT}, with the heap that it needs, unless the batch fits. */
  public SignatureList decode(byte[] born, long roomBytes) {
    BatchCode.Room room =
        (bytes, expectedBytes) -> {
          if (GROWTH * bytes > roomBytes) {
            throw heap.refusalOfWork("a batch of signatures", (long) (GROWTH * expectedBytes));
          }
        };
    return born.length == 0 ? new SignatureList() : BatchCode.decode(plan, born, room);
  }

  public Optional<SignatureList> decodeIfFits(byte[] born, long roomBytes) {
    try {
      return Optional.of(decode(born, roomBytes));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.OVER_LIMIT) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
