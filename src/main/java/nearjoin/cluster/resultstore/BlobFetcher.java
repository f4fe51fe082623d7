package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;

/** Copies files from other voters' shelves, in parts, and serves this voter's to them. */
final class BlobFetcher {
  private static final Route PART = new Route(13, ResultStore.PHASE);
  private static final int PART_BYTES = 8 << 20;

  private final StoreContext context;

  private record PartRequest(
      @JsonProperty("digest") String digest, @JsonProperty("offset") long offset) {}

  BlobFetcher(StoreContext context, BlobStore blobs) {
    this.context = context;
    context
        .transport()
        .serve(
            PART,
            (_, bytes) -> {
              PartRequest request = ControlCodec.decode(bytes, PartRequest.class);
              return blobs
                  .part(request.digest(), request.offset(), PART_BYTES)
                  .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_FOUND, "No intact copy."));
            });
  }

  /**
   * Empty if every other voter says that it has no intact copy.
   *
   * @throws NearjoinException {@code NOT_READY} if a voter that may have one is absent
   */
  Optional<byte[]> fromAnyVoter(String digest) throws InterruptedException {
    List<String> absent = new ArrayList<>();
    for (String voter : context.voters()) {
      try {
        if (!voter.equals(context.self())) {
          return Optional.of(from(voter, digest));
        }
      } catch (NearjoinException e) {
        if (e.code() == ErrorCode.UNSUPPORTED_VERSION) {
          throw e;
        } else if (e.code() != ErrorCode.NOT_FOUND) {
          absent.add(voter);
        }
      }
    }
    if (absent.isEmpty()) {
      return Optional.empty();
    }
    throw new NearjoinException(
        ErrorCode.NOT_READY,
        "%s lacks a result file, and needs %s to repair it."
            .formatted(context.self(), String.join(" or ", absent)));
  }

  byte[] from(String voter, String digest) throws InterruptedException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    byte[] part;
    do {
      byte[] request = ControlCodec.encode(new PartRequest(digest, content.size()));
      part = context.transport().call(voter, PART, request, context.timing().patience());
      content.writeBytes(part);
    } while (part.length == PART_BYTES);
    return content.toByteArray();
  }
}
