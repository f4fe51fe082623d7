package nearjoin.join.signatures.slices.hub;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Epochs;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.Inventory;
import nearjoin.join.signatures.slices.JoinTask;
import nearjoin.join.signatures.slices.PageRequest;
import nearjoin.join.signatures.slices.PlainRows;
import nearjoin.join.signatures.slices.RowsRequest;
import nearjoin.join.signatures.slices.SegmentOrder;
import nearjoin.join.signatures.slices.SliceRoutes;
import nearjoin.net.transport.Route;

/** A hub's slices under one rule, and its answers about them. */
public final class SliceService implements AutoCloseable {
  private static final String PREFIX = "slice-";

  private record Fenced(HeadFence fence, Slice slice) {}

  private interface Request {
    byte[] answer(Slice slice, ByteReader request) throws InterruptedException;
  }

  private final SignatureContext node;
  private final PlanCache plans;
  private final Epochs epochs;
  private final SliceRoom room;
  private final DiskClaims claims;
  private final ReentrantLock changing = new ReentrantLock();
  private final Map<Path, Fenced> open = new ConcurrentHashMap<>();
  private boolean closed;

  public SliceService(
      SignatureContext node, PlanCache plans, OwnerHeap heap, Epochs epochs, DiskClaims claims) {
    this.claims = claims;
    this.epochs = epochs;
    this.node = node;
    this.plans = plans;
    room = new SliceRoom(node.rules(), heap);
  }

  public void serve() {
    node.transport()
        .serve(
            SliceRoutes.GREET, (head, message) -> greet(Greeting.decode(message), head).encode());
    serve(SliceRoutes.MAKE, (slice, in) -> slice.make(SegmentOrder.read(in)).encode());
    serve(SliceRoutes.JOIN, (slice, in) -> slice.join(JoinTask.read(in)).encode());
    serve(SliceRoutes.PAGE, (slice, in) -> slice.page(PageRequest.read(in)));
    serve(
        SliceRoutes.ROWS,
        (slice, in) -> {
          ByteWriter out = new ByteWriter();
          PlainRows.write(slice.rows(RowsRequest.read(in)), out);
          return out.toBytes();
        });
    serve(
        SliceRoutes.DELETE,
        (slice, in) -> {
          slice.delete(in.ascending());
          return new byte[0];
        });
  }

  public SliceFiles filesOf(long planDigest, int cell) {
    return new SliceFiles(folderOf(planDigest, cell));
  }

  public boolean hasAny() {
    String[] folders = node.folder().toFile().list((_, name) -> name.startsWith(PREFIX));
    return folders != null && folders.length > 0;
  }

  /** Gives up all slices but those of some cells of this plan. Takes a bit for each cell. */
  public void keepOnly(long planDigest, long cells) {
    Set<Path> kept = new HashSet<>();
    for (int cell : BitSet.valueOf(new long[] {cells}).stream().toArray()) {
      kept.add(folderOf(planDigest, cell));
      var _ = epochOf(planDigest, cell).recall();
    }
    forEachFolder(
        folder -> !kept.contains(folder),
        folder -> {
          open.remove(folder);
          delete(folder);
        });
  }

  /** Deletes an office's segments from every slice, whether or not their head can be reached. */
  public void forget(String office) {
    forEachFolder(_ -> true, folder -> delete(Slice.folderOf(folder, office)));
  }

  /** Ends the work under way. */
  @Override
  public void close() {
    changing.lock();
    try {
      closed = true;
      open.values().forEach(it -> it.fence().revoke());
    } finally {
      room.close();
      changing.unlock();
    }
  }

  private void serve(Route route, Request request) {
    node.transport()
        .serve(
            route,
            (_, message) -> {
              ByteReader in = SliceRoutes.reader(message);
              long ticket = in.number();
              Fenced found =
                  open.values().stream()
                      .filter(it -> it.fence().isHeldBy(ticket))
                      .findAny()
                      .orElseThrow(HeadFence::voidTicket);
              return found.fence().under(ticket, () -> request.answer(found.slice(), in));
            });
  }

  private Inventory greet(Greeting greeting, String head) throws IOException, InterruptedException {
    Plan plan = plans.get(greeting.planDigest(), head, head);
    Path folder = folderOf(plan.digest(), greeting.cell());
    changing.lockInterruptibly();
    try {
      if (closed) {
        throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.");
      }
      node.disk().createFolder(folder);
      epochOf(plan.digest(), greeting.cell()).admit(greeting.epoch());
      Fenced fenced =
          open.computeIfAbsent(
              folder,
              _ -> new Fenced(new HeadFence(), new Slice(node, plan, folder, room, claims)));
      return fenced.fence().admit(fenced.slice()::takeStock);
    } finally {
      changing.unlock();
    }
  }

  /** Each slice's head is shut out first, and has to ask what is left. */
  private void forEachFolder(Predicate<Path> wanted, Consumer<Path> action) {
    changing.lock();
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(node.folder(), PREFIX + "*")) {
      for (Path folder : folders) {
        if (wanted.test(folder)) {
          Optional.ofNullable(open.get(folder)).ifPresent(it -> it.fence().revoke());
          action.accept(folder);
        }
      }
    } catch (NoSuchFileException _) {
      // The node has no working files.
    } catch (IOException e) {
      throw DiskErrors.cannotRead(node.folder(), e);
    } finally {
      changing.unlock();
    }
  }

  private void delete(Path folder) {
    try {
      Folders.delete(folder);
      node.disk().syncFolder(Objects.requireNonNull(folder.getParent()));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  private StoredEpoch epochOf(long planDigest, int cell) {
    return new StoredEpoch(epochs, planDigest, cell, node.disk(), folderOf(planDigest, cell));
  }

  private Path folderOf(long planDigest, int cell) {
    return node.folder().resolve(PREFIX + cell + "-" + HexFormat.of().toHexDigits(planDigest));
  }
}
