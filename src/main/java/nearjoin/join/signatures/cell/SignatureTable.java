package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.SealedFile;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/** The signatures of one cell. One thread calls it. */
public final class SignatureTable implements AutoCloseable {
  private static final FileFormat FORMAT = new FileFormat("signature table", 1);

  private static final class Row {
    long id;
    int index;
    boolean isNew;
    boolean crowded;
    int candidates;
  }

  private final Path folder;
  private final PairFilter filter;
  private final SignatureList signatures = new SignatureList();
  private final TreeMap<Long, Row> rows = new TreeMap<>();
  private long generation;

  private SignatureTable(Path folder, Threshold threshold) {
    this.folder = folder;
    filter = new PairFilter(threshold);
  }

  /** An empty checkpoint makes an empty table. */
  public static SignatureTable open(Path folder, Threshold threshold, byte[] checkpoint) {
    SignatureTable table = new SignatureTable(folder, threshold);
    if (checkpoint.length > 0) {
      table.generation = new ByteReader(checkpoint).number();
      if (!table.file().exists()) {
        throw DiskErrors.damaged(table.file().path(), "it is missing");
      }
      ByteReader in = new ByteReader(table.file().read());
      while (in.remaining() > 0) {
        Row row = table.put(in.number());
        row.isNew = in.flag();
        row.crowded = in.flag();
        int size = in.smallNumber();
        char[] ranks = new char[in.count()];
        for (int i = 0; i < ranks.length; i++) {
          ranks[i] = (char) in.number();
        }
        table.signatures.add(size, ranks, 0, ranks.length);
      }
    }
    return table;
  }

  /** The signatures are new until the next {@link #joinNew}. */
  public void add(long[] ids, SignatureList added) {
    for (int i = 0; i < ids.length; i++) {
      put(ids[i]).isNew = true;
      signatures.add(added, i);
    }
  }

  public void remove(long[] ids) {
    for (long id : ids) {
      rows.remove(id);
    }
  }

  public void removeOffice(int office) {
    rows.subMap(SignatureId.of(office, 0), SignatureId.of(office + 1, 0)).clear();
  }

  public SignatureList get(long[] ids) {
    SignatureList found = new SignatureList();
    for (long id : ids) {
      found.add(signatures, row(id).index);
    }
    return found;
  }

  public boolean contains(long id) {
    return rows.containsKey(id);
  }

  public boolean isCrowded(long id) {
    return contains(id) && row(id).crowded;
  }

  public long count() {
    return rows.size();
  }

  public long newCount() {
    return rows.values().stream().filter(row -> row.isNew).count();
  }

  /** Returns every cross-office pair in doubt with a new end, unless both ends are crowded. */
  public JoinOutput joinNew(int crowdLimit, DoubleConsumer progress) throws InterruptedException {
    List<Row> all = new ArrayList<>(rows.values());
    List<Row[]> found = new ArrayList<>();
    all.forEach(row -> row.candidates = 0);
    for (Row a : all.stream().filter(row -> row.isNew).toList()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      for (Row b : all) {
        if ((!b.isNew || b.id < a.id) && !(a.crowded && b.crowded) && inDoubt(a, b)) {
          a.candidates++;
          b.candidates++;
          if (Math.min(a.candidates, b.candidates) <= crowdLimit) {
            found.add(new Row[] {a, b});
          }
        }
      }
    }
    LongArrayList crowded = new LongArrayList();
    for (Row row : all) {
      row.isNew = false;
      if (!row.crowded && row.candidates >= crowdLimit) {
        row.crowded = true;
        crowded.add(row.id);
      }
    }
    LongArrayList pairs = new LongArrayList();
    for (Row[] pair : found) {
      if (!pair[0].crowded || !pair[1].crowded) {
        pairs.add(Math.min(pair[0].id, pair[1].id), Math.max(pair[0].id, pair[1].id));
      }
    }
    progress.accept(1);
    return new JoinOutput(pairs.toArray(), crowded.toArray());
  }

  /** Edges that, with the known ones, connect every crowded pair in doubt with a fresh end. */
  public long[] connectCrowded(long[] fresh, long[] knownEdges) throws InterruptedException {
    LongLongHashMap parents = new LongLongHashMap();
    for (int i = 0; i < knownEdges.length; i += 2) {
      if (contains(knownEdges[i]) && contains(knownEdges[i + 1])) {
        parents.put(root(parents, knownEdges[i]), root(parents, knownEdges[i + 1]));
      }
    }
    List<Row> crowded = rows.values().stream().filter(row -> row.crowded).toList();
    LongArrayList edges = new LongArrayList();
    for (long id : fresh) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      for (Row other : isCrowded(id) ? crowded : List.<Row>of()) {
        if (root(parents, id) != root(parents, other.id) && inDoubt(row(id), other)) {
          parents.put(root(parents, id), root(parents, other.id));
          edges.add(Math.min(id, other.id), Math.max(id, other.id));
        }
      }
    }
    return edges.toArray();
  }

  /** What {@link #open} needs to restore the table as it is now. */
  public byte[] checkpoint() {
    ByteWriter out = new ByteWriter();
    for (Row row : rows.values()) {
      out.number(row.id).flag(row.isNew).flag(row.crowded).number(signatures.size(row.index));
      out.number(signatures.length(row.index));
      for (int i = 0; i < signatures.length(row.index); i++) {
        out.number(signatures.rank(row.index, i));
      }
    }
    generation++;
    file().write(out.toBytes());
    return new ByteWriter().number(generation).toBytes();
  }

  /** Deletes what only older checkpoints needed. */
  public void prune() {
    try {
      Folders.sweep(folder, name -> !name.equals("table-" + generation));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  @Override
  public void close() {}

  private static long root(LongLongHashMap parents, long id) {
    long root = id;
    while (parents.getOrDefault(root, root) != root) {
      root = parents.get(root);
    }
    parents.put(id, root);
    return root;
  }

  private boolean inDoubt(Row a, Row b) {
    return SignatureId.office(a.id) != SignatureId.office(b.id)
        && filter.inDoubt(signatures, a.index, signatures, b.index);
  }

  private Row put(long id) {
    Row row = new Row();
    row.id = id;
    row.index = signatures.count();
    rows.put(id, row);
    return row;
  }

  private Row row(long id) {
    Row row = rows.get(id);
    if (row == null) {
      throw new IllegalArgumentException("The table has no signature " + id + ".");
    }
    return row;
  }

  private SealedFile file() {
    return new SealedFile(Disk.REAL, folder.resolve("table-" + generation), FORMAT);
  }
}
