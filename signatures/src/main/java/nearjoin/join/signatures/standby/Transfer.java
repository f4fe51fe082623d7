package nearjoin.join.signatures.standby;

import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.storage.CommittedFile;
import nearjoin.join.signatures.cell.storage.StoredRows;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;

/** Brings a standby to one commit. */
record Transfer(Target target, Commits.Latest commit) {
  /** Coding a piece takes about ten times its bytes of heap. */
  private static final int PIECE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 9, 1 << 16, 1 << 20);

  /**
   * Coding rows saves an eighth of their packed bytes, for ten times the CPU. Within a site that is
   * not worth falling behind for, so more than this, a few seconds' coding, is only packed.
   */
  private static final long MOST_CODED_NEARBY_BYTES = 8 << 20;

  /** Where signatures take far more than a tenth of the data, a copy must still not take weeks. */
  private static final int MOST_NIGHTS = 4;

  record Target(
      SignatureContext node,
      ComputePool cores,
      Plan plan,
      String standby,
      boolean remote,
      long ticket,
      Allowance allowance,
      IntSupplier copiesOfTheCell) {}

  /**
   * What the standby was last sent.
   *
   * @param manifest empty if the next cannot be a patch of it
   */
  record Held(Committed state, Optional<byte[]> manifest) {
    static Held of(Committed state, byte[] manifest) {
      return new Held(
          state, Optional.of(manifest).filter(it -> it.length <= ManifestPatch.MOST_BYTES));
    }

    /** A try that failed may have left the standby with another manifest, or with none. */
    Held inDoubt() {
      return new Held(state, Optional.empty());
    }
  }

  /** The end of a file, by its index. */
  private record Tail(int file, long from) {}

  /**
   * Returns false if the two differ in a file, and the head is not at rest. The standby's stays
   * until the head has been through its own, which may be the damaged one.
   */
  boolean run(byte[] manifest, Optional<Held> earlier) throws InterruptedException {
    Optional<byte[]> before = earlier.flatMap(Held::manifest);
    List<CommittedFile> files = commit.state().files();
    List<Offer.Prefix> prefixes =
        target.cores().compute(() -> files.stream().map(this::prefixOf).toList());
    List<String> names = prefixes.stream().map(Offer.Prefix::name).toList();
    Offer offer =
        new Offer(target.ticket(), commit.state().manifest().hash(), manifest.length, prefixes);
    List<Tail> tails = new ArrayList<>();
    for (Offer.Prefix held : Offer.decodeFiles(call(SignatureRoutes.OFFER, offer.encode()))) {
      int index = names.indexOf(held.name());
      boolean agrees = held.hash() == commit.hashes().of(files.get(index).path(), held.bytes());
      if (!agrees && !commit.atRest()) {
        return false;
      }
      // A standby drops its manifest before it replaces a file.
      before = before.filter(_ -> agrees);
      tails.add(new Tail(index, agrees ? held.bytes() : 0));
    }
    List<CommittedFile> rowEnds = earlier.map(it -> it.state().files()).orElse(List.of());
    long lacking = tails.stream().mapToLong(it -> files.get(it.file()).bytes() - it.from()).sum();
    for (Tail tail : tails) {
      CommittedFile file = files.get(tail.file());
      boolean coded = file.holdsRows() && (target.remote() || lacking <= MOST_CODED_NEARBY_BYTES);
      sendPlain(tail.file(), coded ? sendCoded(tail, rowEnds) : tail.from(), file.bytes());
    }
    sendManifest(files.size(), manifest, before);
    return true;
  }

  private void sendManifest(int index, byte[] manifest, Optional<byte[]> before)
      throws InterruptedException {
    if (before.isPresent() && manifest.length <= ManifestPatch.MOST_BYTES) {
      byte[] patch = target.cores().compute(() -> ManifestPatch.between(before.get(), manifest));
      send(new Piece(target.ticket(), index, 0, Piece.Code.PATCH, patch));
      return;
    }
    for (int at = 0; at < manifest.length; at += PIECE_BYTES) {
      byte[] part = Arrays.copyOfRange(manifest, at, Math.min(manifest.length, at + PIECE_BYTES));
      send(Piece.plain(target.ticket(), index, at, part));
    }
  }

  private Offer.Prefix prefixOf(CommittedFile file) {
    String name =
        commit.folder().path().relativize(file.path()).toString().replace(File.separatorChar, '/');
    return new Offer.Prefix(name, file.bytes(), commit.hashes().of(file.path(), file.bytes()));
  }

  /** Returns where it ended. */
  private long sendCoded(Tail tail, List<CommittedFile> rowEnds) throws InterruptedException {
    CommittedFile file = commit.state().files().get(tail.file());
    long first =
        rowEnds.contains(new CommittedFile(file.path(), tail.from(), true))
            ? tail.from()
            : target.cores().compute(() -> firstRowFrom(tail.from(), file));
    sendPlain(tail.file(), tail.from(), first);
    return sendRows(tail.file(), first);
  }

  /** Returns where it ended: short of the file's end only at a row that is longer than a piece. */
  private long sendRows(int index, long from) throws InterruptedException {
    CommittedFile file = commit.state().files().get(index);
    long at = from;
    while (at < file.bytes()) {
      long start = at;
      StoredRows some = target.cores().compute(() -> rowsAt(start, file));
      if (some.bytes() == 0) {
        break;
      }
      byte[] coded = target.cores().compute(() -> RowCode.encode(target.plan(), some.rows()));
      send(new Piece(target.ticket(), index, at, Piece.Code.ROWS, coded));
      at += some.bytes();
    }
    return at;
  }

  private void sendPlain(int index, long from, long to) throws InterruptedException {
    for (long at = from; at < to; at += PIECE_BYTES) {
      long start = at;
      byte[] bytes = read(commit.state().files().get(index), at, Math.min(PIECE_BYTES, to - at));
      send(target.cores().compute(() -> Piece.plain(target.ticket(), index, start, bytes)));
    }
  }

  private static StoredRows rowsAt(long position, CommittedFile file) {
    StoredRows some = StoredRows.parse(read(file, position, PIECE_BYTES));
    while (some.rows().count() > RowCode.MOST_ROWS) {
      some = StoredRows.parse(read(file, position, some.bytes() / 2));
    }
    return some;
  }

  /**
   * A standby's file can end within a row after a crash. Returns the file's end if it finds none.
   */
  private static long firstRowFrom(long position, CommittedFile file) {
    long at = FileFormat.HEADER_BYTES;
    while (at < position) {
      int whole = StoredRows.parse(read(file, at, Math.min(PIECE_BYTES, position - at))).bytes();
      if (whole == 0) {
        return file.bytes();
      }
      at += whole;
    }
    return at;
  }

  private static byte[] read(CommittedFile file, long position, long mostBytes) {
    return PrefixHashes.read(
        file.path(), position, (int) Math.min(mostBytes, file.bytes() - position));
  }

  private void send(Piece piece) throws InterruptedException {
    var _ = call(SignatureRoutes.PIECE, piece.encode());
    List<CommittedFile> files = commit.state().files();
    boolean ofRows = piece.file() < files.size() && files.get(piece.file()).holdsRows();
    if (!ofRows && commit.state().baseRun() == 0) {
      // The rest is mostly about near-copies. Their tokens and results cost a first run as much
      // again, which its limit could not foresee. Nor could it foresee them in the other copies.
      var _ = spend((long) piece.content().length * target.copiesOfTheCell().getAsInt());
    }
  }

  private boolean spend(long bytes) {
    Committed state = commit.state();
    long least = state.baseRun() == 0 ? 0 : state.summary().bytes() / MOST_NIGHTS;
    return target.allowance().spend(bytes, least);
  }

  private byte[] call(Route route, byte[] request) throws InterruptedException {
    if (!spend(request.length)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The copy has had its share of this run, which keeps runs from going past a tenth of the data. The next run goes on with it.");
    }
    return target.node().call(target.standby(), route, request);
  }
}
