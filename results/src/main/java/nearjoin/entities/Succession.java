package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Gives ids to a batch's groups, and writes down what has changed.
 *
 * <p>A former entity's <em>heir</em> is the group that has most of its records. Of several with as
 * many, it is the one with the first of those records by name. A group takes the oldest id of those
 * whose heir it is, and the others are merged into that. Any other group gets a new id.
 */
final class Succession {
  private final Batch batch;
  private final Components groups;
  private final int[] roots;
  private final BitSet inConflict = new BitSet();
  private final SegmentDraft draft = new SegmentDraft();

  /** For each former entity: its number, and its heir's root or {@link Batch#NONE}. */
  private final long[] formerNumbers;

  private final int[] heirs;

  /** For each root: its group's number or 0, and whether a former entity had that. */
  private final long[] numbers;

  private final BitSet inherited = new BitSet();

  /** For each name, its place in the draft or {@link Batch#NONE}. */
  private final int[] places;

  /** The roots of the draft's rows. */
  private final IntArrayList written = new IntArrayList();

  /** Takes the names that stay together for being {@link Undecided}. */
  Succession(Batch batch, List<int[]> ties) {
    this.batch = batch;
    Separations separations = new Separations(batch, _ -> true);
    groups = Components.of(batch, separations, ties);
    roots = groups.roots();
    separations.forEachConflict(
        roots,
        (a, _) -> {
          inConflict.set(roots[a]);
          return false;
        });
    Batch.Groups formers = batch.formers();
    List<EntitySegment> segments = batch.sources().table().segments();
    formerNumbers = new long[formers.count()];
    Arrays.setAll(formerNumbers, it -> segments.get(formers.place(it)).number(formers.own(it)));
    heirs = new int[formers.count()];
    int[] counts = new int[roots.length];
    Arrays.setAll(heirs, former -> heirOf(formers.names(former), counts));
    numbers = new long[roots.length];
    places = new int[roots.length];
    Arrays.fill(places, Batch.NONE);
  }

  /**
   * The entities that are new or have changed. A record leaves one entity before it joins another.
   * Call it once.
   *
   * @param outdated takes the rows that no longer hold
   */
  SegmentDraft write(LongSupplier newNumbers, Parts.Sink outdated) {
    int[] oldestFirst =
        IndirectSort.mergesort(
            0, heirs.length, (a, b) -> Long.compare(formerNumbers[a], formerNumbers[b]));
    IntArrayList changed = new IntArrayList();
    for (int former : oldestFirst) {
      int heir = heirs[former];
      boolean survives = heir != Batch.NONE && !inherited.get(heir);
      if (survives) {
        inherited.set(heir);
        numbers[heir] = formerNumbers[former];
      }
      if (!survives || !isUnchanged(former)) {
        changed.add(former);
        outdated.accept(batch.formers().place(former), batch.formers().own(former));
        if (survives) {
          writeRow(heir);
        }
      }
    }
    for (int root = 0; root < roots.length; root++) {
      if (groups.size(root) > 1 && !inherited.get(root)) {
        numbers[root] = newNumbers.getAsLong();
        writeRow(root);
      }
    }
    Arrays.stream(changed.toArray()).forEach(this::writeDepartures);
    Arrays.stream(written.toArray()).forEach(this::writeArrivals);
    return draft;
  }

  /** The counts are all 0, before and after. */
  private int heirOf(int[] names, int[] counts) {
    for (int name : names) {
      counts[roots[name]]++;
    }
    int heir = Batch.NONE;
    for (int name : names) {
      if (!groups.isAlone(name) && (heir == Batch.NONE || counts[roots[name]] > counts[heir])) {
        heir = roots[name];
      }
    }
    for (int name : names) {
      counts[roots[name]] = 0;
    }
    return heir;
  }

  private boolean isUnchanged(int former) {
    int heir = heirs[former];
    Batch.Groups formers = batch.formers();
    int[] names = formers.names(former);
    Entity before = new Entity(batch.sources().table(), formers.place(former), formers.own(former));
    return names.length == groups.size(heir)
        && those(names, name -> roots[name] != heir).length == 0
        && before.isInConflict() == inConflict.get(heir);
  }

  private void writeRow(int root) {
    for (int name : IndirectSort.mergesort(groups.names(root), batch.names()::compare)) {
      var _ = placeOf(name);
    }
    draft.endRow(numbers[root], inConflict.get(root));
    written.add(root);
  }

  private void writeDepartures(int former) {
    long number = formerNumbers[former];
    int heir = heirs[former];
    int[] names = batch.formers().names(former);
    if (heir == Batch.NONE) {
      writeChange(EntityChange.Kind.ENDED, number, 0, names);
      return;
    }
    IntPredicate splitsOff = name -> !groups.isAlone(name) && !inherited.get(roots[name]);
    writeChange(
        EntityChange.Kind.LEFT,
        number,
        0,
        those(names, it -> roots[it] != heir && !splitsOff.test(it)));
    Map<Integer, IntArrayList> parts = new TreeMap<>();
    for (int name : those(names, splitsOff)) {
      parts.computeIfAbsent(roots[name], _ -> new IntArrayList()).add(name);
    }
    parts.forEach(
        (root, part) ->
            writeChange(EntityChange.Kind.SPLIT, number, numbers[root], part.toArray()));
    if (numbers[heir] != number) {
      writeChange(
          EntityChange.Kind.MERGED, number, numbers[heir], those(names, it -> roots[it] == heir));
      draft.addMerge(number, numbers[heir]);
    }
  }

  /** Of the records that no merge or split has brought. */
  private void writeArrivals(int root) {
    int[] arrived =
        those(
            groups.names(root),
            name ->
                batch.formerOf(name) == Batch.NONE
                    || (inherited.get(root) && heirs[batch.formerOf(name)] != root));
    EntityChange.Kind kind =
        arrived.length == groups.size(root) ? EntityChange.Kind.CREATED : EntityChange.Kind.JOINED;
    writeChange(
        kind, numbers[root], 0, IndirectSort.mergesort(arrived, (a, b) -> places[a] - places[b]));
  }

  private void writeChange(EntityChange.Kind kind, long entity, long into, int[] names) {
    if (names.length > 0) {
      Arrays.setAll(names, at -> placeOf(names[at]));
      draft.addChange(new EntitySegment.StoredChange(kind, entity, into, names));
    }
  }

  private int placeOf(int name) {
    if (places[name] == Batch.NONE) {
      Names names = batch.names();
      places[name] =
          draft.addName(batch.sources().office(names.office(name)), names.storedId(name));
    }
    return places[name];
  }

  /** A stream would cost more than the rest of a small entity's work. */
  private static int[] those(int[] names, IntPredicate wanted) {
    int[] chosen = new int[names.length];
    int count = 0;
    for (int name : names) {
      if (wanted.test(name)) {
        chosen[count++] = name;
      }
    }
    return count == names.length ? chosen : Arrays.copyOf(chosen, count);
  }
}
