package nearjoin.join.signatures.slices.hub;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.CrowdSearch;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.SealedSegments;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.IdSet;
import nearjoin.join.signatures.slices.Inventory;
import nearjoin.join.signatures.slices.JoinAnswer;
import nearjoin.join.signatures.slices.JoinTask;
import nearjoin.join.signatures.slices.Meetings;
import nearjoin.join.signatures.slices.PageRequest;
import nearjoin.join.signatures.slices.RowsRequest;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.SegmentOrder;
import nearjoin.join.signatures.slices.SliceRoutes;

/** One cell's segments on this hub, in a folder for each office. Any thread may use it. */
final class Slice {
  private static final String OFFICE_PREFIX = "office-";
  private static final int PAGE_BYTES = 1 << 20;
  private static final int ENOUGH_RANKS = 1 << 18;

  private final SignatureContext node;
  private final Plan plan;
  private final Path folder;
  private final SliceRoom room;
  private final DiskReserve reserve;

  Slice(SignatureContext node, Plan plan, Path folder, SliceRoom room, DiskClaims claims) {
    this.node = node;
    this.plan = plan;
    this.folder = folder;
    this.room = room;
    reserve = new DiskReserve(node.disk(), folder, claims);
  }

  /** By its hash, so that no name in a message can lead out of the slice's folder. */
  static Path folderOf(Path slice, String office) {
    long hash = Hashes.digest(office.getBytes(StandardCharsets.UTF_8));
    return slice.resolve(OFFICE_PREFIX + HexFormat.of().toHexDigits(hash));
  }

  /** No work may be under way, since what that left undone goes. */
  Inventory takeStock(long ticket) {
    offices().forEach(SealedSegments::deleteUnfinished);
    long[] numbers =
        offices().stream()
            .flatMap(it -> it.numbers().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    return new Inventory(
        ticket, Runtime.getRuntime().availableProcessors(), reserve.measure(), numbers);
  }

  void delete(long[] numbers) {
    Set<Long> unwanted = Arrays.stream(numbers).boxed().collect(Collectors.toSet());
    offices().forEach(it -> it.numbers().stream().filter(unwanted::contains).forEach(it::delete));
  }

  SegmentOrder.Made make(SegmentOrder order) throws InterruptedException {
    try (DiskReserve.Claim claim = reserve.claim(order.content() instanceof SegmentOrder.Merged)) {
      SegmentOrder.Made made = store(order, claim);
      reserve.noteRows(made.rows());
      return made;
    }
  }

  private SegmentOrder.Made store(SegmentOrder order, DiskReserve.Claim claim)
      throws InterruptedException {
    SealedSegments files = filesOf(order.office());
    try {
      node.disk().createFolder(files.folder());
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(files.folder(), e);
    }
    return switch (order.content()) {
      case SegmentOrder.Coded(long first, byte[] born) ->
          room.decode(
              plan,
              born,
              rows ->
                  write(
                      order, LongStream.range(first, first + rows.count()).toArray(), rows, claim));
      case SegmentOrder.Plain(long[] ids, SignatureList rows) -> write(order, ids, rows, claim);
      case SegmentOrder.Merged(List<Checkpoint> parts, long[] dead) ->
          reading(
              parts.stream().map(it -> new SegmentName(order.office(), it)).toList(),
              () -> {
                claim.next(files.bytesOf(parts, dead.length));
                return write(order, draft -> parts.forEach(it -> draft.addAllBut(it, dead)));
              });
      case SegmentOrder.Copied source ->
          copy(new SegmentName(order.office(), source.checkpoint()), source, claim);
    };
  }

  JoinAnswer join(JoinTask task) throws InterruptedException {
    return reading(
        Stream.concat(task.held().stream(), task.others().stream()).toList(),
        () -> node.rules().joinInTurn(() -> search(task)));
  }

  SignatureList rows(RowsRequest request) throws InterruptedException {
    return reading(
        request.wanted().stream().map(RowsRequest.Wanted::segment).toList(),
        () -> {
          SignatureList rows = new SignatureList();
          for (RowsRequest.Wanted wanted : request.wanted()) {
            if (!open(wanted.segment(), new IndexCache(0))
                .readFirst(wanted.ids(), ENOUGH_RANKS, rows)) {
              break;
            }
          }
          return rows;
        });
  }

  byte[] page(PageRequest request) throws InterruptedException {
    SegmentName name = request.segment();
    SealedSegments files = filesOf(name.office());
    return reading(
        List.of(name),
        () -> {
          // The receiver checks too, but only this hub can get rid of a damaged copy.
          if (request.part() == SealedSegments.Part.DATA
              && request.position() == FileFormat.HEADER_BYTES) {
            files.verify(name.checkpoint());
          }
          return files.page(name.number(), request.part(), request.position(), PAGE_BYTES);
        });
  }

  private JoinAnswer search(JoinTask task) throws InterruptedException {
    IndexCache cache = room.indexCache();
    IdSet crowded = new IdSet();
    long orderedPairs =
        new CrowdSearch(
                plan.settings().threshold(),
                Tuning.usual(plan.order().localRanks()),
                room.searchBytes())
            .run(
                task.held().stream().map(it -> open(it, cache)).toList(),
                task.others().stream().map(it -> open(it, cache)).toList(),
                task.within(),
                crowded::add);
    return new JoinAnswer(new Meetings(orderedPairs, task.fingerprint()), crowded);
  }

  private SegmentOrder.Made write(
      SegmentOrder order, long[] ids, SignatureList rows, DiskReserve.Claim claim) {
    claim.next(SealedSegments.bytesFor(rows));
    return write(order, it -> it.add(ids, rows));
  }

  private SegmentOrder.Made write(SegmentOrder order, Consumer<SealedSegments.Draft> fill) {
    SealedSegments.Draft draft = filesOf(order.office()).draft(order.number());
    fill.accept(draft);
    return new SegmentOrder.Made(draft.seal(), draft.rows());
  }

  private SegmentOrder.Made copy(
      SegmentName name, SegmentOrder.Copied source, DiskReserve.Claim claim)
      throws InterruptedException {
    SealedSegments.Pages pages =
        (part, position) -> {
          byte[] page =
              SliceRoutes.call(
                  node,
                  source.hub(),
                  SliceRoutes.PAGE,
                  source.ticket(),
                  new PageRequest(name, part, position)::write);
          claim.next(page.length);
          return page;
        };
    return new SegmentOrder.Made(
        name.checkpoint(), filesOf(name.office()).receive(name.checkpoint(), pages));
  }

  /**
   * If the work finds damage, the damaged ones of these segments go, and the head is to ask again.
   */
  private <T> T reading(List<SegmentName> segments, Parallel.Single<T> work)
      throws InterruptedException {
    try {
      return work.run();
    } catch (NearjoinException e) {
      if (!isDamage(e)) {
        throw e;
      }
      segments.forEach(this::deleteIfDamaged);
      throw new NearjoinException(ErrorCode.STATE_LOST, String.valueOf(e.getMessage()), e);
    }
  }

  private void deleteIfDamaged(SegmentName name) {
    try {
      filesOf(name.office()).verify(name.checkpoint());
    } catch (NearjoinException e) {
      if (!isDamage(e)) {
        throw e;
      }
      filesOf(name.office()).delete(name.number());
    }
  }

  /** A changed header may read as another version's. */
  private static boolean isDamage(NearjoinException failure) {
    return failure.code() == ErrorCode.DAMAGED || failure.code() == ErrorCode.UNSUPPORTED_VERSION;
  }

  private Segment open(SegmentName name, IndexCache cache) {
    return filesOf(name.office()).open(name.checkpoint(), cache);
  }

  private SealedSegments filesOf(String office) {
    return new SealedSegments(folderOf(folder, office));
  }

  private List<SealedSegments> offices() {
    try (Stream<Path> entries = Files.list(Files.createDirectories(folder))) {
      return entries
          .filter(it -> it.getFileName().toString().startsWith(OFFICE_PREFIX))
          .map(SealedSegments::new)
          .toList();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }
}
