package nearjoin.cluster.resultstore;

import static nearjoin.common.codec.ByteReader.malformed;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Route;
import nearjoin.results.ResultHeap;
import org.jspecify.annotations.Nullable;

/** Copies files from other voters, in compressed parts, and serves this voter's to them. */
public final class BlobFetcher {
  private static final int PART_BYTES = 2 << 20;
  private static final int ZSTD_LEVEL = 1;

  /** A file's buffer grows by doubling, and is copied at the end. */
  private static final long COPIES = 3;

  /** A voter of any release answers at once that it lacks this file. */
  private static final String NO_FILE = "0".repeat(64);

  private final StoreContext context;
  private final Route route;
  private volatile @Nullable Probe lastProbe;

  private record Probe(Set<String> silent, long endedNanos) {}

  private record PartRequest(
      @JsonProperty("digest") String digest, @JsonProperty("offset") long offset) {}

  /** This voter's files. */
  public interface Source {
    /** Fewer bytes than {@code length} only at the file's end. Empty without an intact copy. */
    Optional<byte[]> part(String digest, long offset, int length);
  }

  public BlobFetcher(StoreContext context, Route route, Source source) {
    this.context = context;
    this.route = route;
    context
        .transport()
        .serve(
            route,
            (_, bytes) -> {
              PartRequest request = ControlCodec.decode(bytes, PartRequest.class);
              return source
                  .part(request.digest(), request.offset(), PART_BYTES)
                  .map(part -> Zstd.compress(part, ZSTD_LEVEL))
                  .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_FOUND, "No intact copy."));
            });
  }

  /**
   * Empty if no other voter has a copy that passes the test.
   *
   * @throws NearjoinException {@code NOT_READY} if a voter that may have one is absent
   */
  public Optional<byte[]> fromAnyVoter(String digest, Predicate<byte[]> intact)
      throws InterruptedException {
    List<String> absent = new ArrayList<>();
    for (String voter : likeliestFirst()) {
      try {
        Optional<byte[]> copy = Optional.of(from(voter, digest)).filter(intact);
        if (copy.isPresent()) {
          return copy;
        }
      } catch (NearjoinException e) {
        if (e.code() == ErrorCode.UNSUPPORTED_VERSION || e.code() == ErrorCode.OVER_LIMIT) {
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

  /** A file whose SHA-256 is the digest. */
  public byte[] checkedFrom(String voter, String digest) throws InterruptedException {
    byte[] content = from(voter, digest);
    if (!Hashes.sha256Hex(content).equals(digest)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, voter + " sent another file than " + digest + ".");
    }
    return content;
  }

  /** The other voters. A silent one costs the whole patience, so it comes last. */
  private List<String> likeliestFirst() throws InterruptedException {
    List<String> others =
        context.voters().stream().filter(it -> !it.equals(context.self())).toList();
    if (others.size() < 2) {
      return others;
    }
    Set<String> silent = silentAmong(others);
    return others.stream().sorted(Comparator.comparing(silent::contains)).toList();
  }

  private Set<String> silentAmong(List<String> voters) throws InterruptedException {
    Timing timing = context.timing();
    Probe last = lastProbe;
    // A voter that falls silent later is waited for once, since that wait outlasts the probe.
    if (last != null && System.nanoTime() - last.endedNanos() < timing.patience().toNanos()) {
      return last.silent();
    }
    byte[] request = ControlCodec.encode(new PartRequest(NO_FILE, 0));
    Parallel.Asker<byte[]> ask =
        it -> context.transport().call(it, route, request, timing.briefPatience());
    Set<String> silent =
        Parallel.askEachUntilQuiet(voters, timing.witnessWait(), ask).failures().entrySet().stream()
            .filter(it -> it.getValue().code() == ErrorCode.UNREACHABLE)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    lastProbe = new Probe(silent, System.nanoTime());
    return silent;
  }

  private byte[] from(String voter, String digest) throws InterruptedException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    byte[] part;
    do {
      byte[] request = ControlCodec.encode(new PartRequest(digest, content.size()));
      part = unpack(context.transport().call(voter, route, request, context.timing().patience()));
      ResultHeap.OF_THIS_NODE.require(COPIES * (content.size() + part.length), "The voters' files");
      content.writeBytes(part);
    } while (part.length == PART_BYTES);
    return content.toByteArray();
  }

  private static byte[] unpack(byte[] part) {
    try {
      return Zstd.decompress(part, Math.clamp(Zstd.getFrameContentSize(part), 0, PART_BYTES));
    } catch (ZstdException e) {
      throw malformed("a part of a file that zstd refuses (" + e.getMessage() + ")");
    }
  }
}
