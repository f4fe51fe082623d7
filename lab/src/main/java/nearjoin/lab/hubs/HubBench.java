package nearjoin.lab.hubs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.head.Catalog;
import nearjoin.join.signatures.slices.head.HeadRows;
import nearjoin.join.signatures.slices.head.Slices;
import nearjoin.lab.workload.Workload;
import nearjoin.net.transport.Traffic;

/** Plays the head of a generated cell, up to the end of step 0, and times each day. */
public final class HubBench implements AutoCloseable {
  /** No plan in use has so many cells. */
  private static final int CELL = Long.SIZE - 1;

  /**
   * One day's figures.
   *
   * @param storeSeconds to pass the batches on, and for the hubs to decode and sync them
   * @param upkeepSeconds after the join, to leave two copies of each segment evenly spread
   * @param bytes between the head and the hubs. A real head is one of them, and saves its share
   * @param planted rows whose twins had come by this day
   */
  public record Day(
      int day,
      long rows,
      long newRows,
      String hubs,
      double storeSeconds,
      double joinSeconds,
      double upkeepSeconds,
      long bytes,
      long crowded,
      long planted,
      long plantedFound) {
    public boolean isExact() {
      return planted == plantedFound;
    }
  }

  private final GeneratedCell cell;
  private final SignatureContext node;
  private final Traffic traffic;
  private final Slicing slicing;
  private final Greeting greeting;
  private final Catalog catalog = new Catalog();
  private final SignatureTable crowded;
  private final Slices slices;
  private final Map<Long, Long> plantedIds = new ConcurrentHashMap<>();
  private final int offices;

  public HubBench(
      Workload workload,
      int times,
      SignatureContext node,
      Traffic traffic,
      List<String> hubs,
      Consumer<String> progress)
      throws InterruptedException {
    this.node = node;
    this.traffic = traffic;
    offices = workload.offices().size();
    cell = new GeneratedCell(workload, times);
    new PlanCache(node).offer(cell.plan());
    slicing = new Slicing(hubs, List.of(), hubs.size());
    greeting = new Greeting(cell.plan().digest(), CELL, System.currentTimeMillis());
    Segments segments =
        new Segments(
            node.folder(), new byte[0], Segments.USUAL_ROWS, new IndexCache(Long.MAX_VALUE));
    crowded = new SignatureTable(segments, cell.plan().settings().threshold(), Tuning.usual(0));
    slices =
        new Slices(
            node,
            greeting,
            catalog,
            new HeadRows(crowded, _ -> {}),
            Segments.USUAL_ROWS,
            absent -> progress.accept("Waiting for " + absent));
    slices.setWidth(slicing.width());
  }

  /** Gives the hubs day 0 as if it had been joined. */
  public void loadJoined() throws InterruptedException {
    slices.beginRun(1, greeting, slicing, 0);
    List<GeneratedCell.Part> parts = cell.partsOf(0);
    int atOnce = 4 * Runtime.getRuntime().availableProcessors();
    for (int from = 0; from < parts.size(); from += atOnce) {
      slices.addJoined(
          parts.subList(from, Math.min(parts.size(), from + atOnce)).parallelStream()
              .map(this::plain)
              .toList());
    }
    plantedIds.keySet().removeIf(it -> GeneratedCell.dayOf(it) == 0);
  }

  /** Days come in order. Making the batches is not timed. */
  public Day play(int day) throws InterruptedException {
    List<Slices.Arrival> arrivals = arrivalsOf(day);
    long bytesBefore = bytes();
    long began = System.nanoTime();
    slices.beginRun(day + 1L, greeting, slicing, catalog.liveRows());
    var _ = slices.add(arrivals);
    long newRows = catalog.newRows();
    long stored = System.nanoTime();
    if (!slices.joinNew(_ -> true, _ -> {})) {
      throw new NearjoinException(ErrorCode.STATE_LOST, "Both hubs of a segment have been lost.");
    }
    long joined = System.nanoTime();
    long bytes = bytes() - bytesBefore;
    keepUp();
    long[] due =
        plantedIds.entrySet().stream()
            .filter(it -> GeneratedCell.dayOf(it.getKey()) <= day)
            .mapToLong(Map.Entry::getValue)
            .sorted()
            .toArray();
    return new Day(
        day,
        catalog.liveRows(),
        newRows,
        slices.report().describe(),
        (stored - began) / 1e9,
        (joined - stored) / 1e9,
        (System.nanoTime() - joined) / 1e9,
        bytes,
        crowded.count(),
        due.length,
        due.length - crowded.lacking(due).length);
  }

  /** Takes the segments off the hubs' disks. */
  @Override
  public void close() {
    IntStream.range(0, offices).forEach(catalog::removeSource);
    try (slices) {
      slices.beginRun(0, greeting, slicing, 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepUp() throws InterruptedException {
    while (slices.needsUpkeep()) {
      var _ = slices.keepUp();
      Thread.sleep(slices.needsUpkeep() ? node.timing().pause() : Duration.ZERO);
    }
  }

  private List<Slices.Arrival> arrivalsOf(int day) {
    List<GeneratedCell.Part> parts = cell.partsOf(day);
    List<Slices.Born> batches = parts.parallelStream().map(this::coded).toList();
    Map<String, Slices.Arrival> byOffice = new LinkedHashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      long firstId = cell.firstIdOf(parts.get(i));
      byOffice
          .computeIfAbsent(
              cell.officeOf(parts.get(i)),
              office -> new Slices.Arrival(office, firstId, new ArrayList<>()))
          .batches()
          .add(batches.get(i));
    }
    return List.copyOf(byOffice.values());
  }

  private Slices.Born coded(GeneratedCell.Part part) {
    BatchCode.Encoded batch = BatchCode.encode(cell.plan(), cell.rowsOf(part));
    notePlanted(part, batch.order());
    return new Slices.Born(batch.bytes(), true);
  }

  private Slices.Joined plain(GeneratedCell.Part part) {
    notePlanted(part, IntStream.range(0, part.rows()).toArray());
    long first = cell.firstIdOf(part);
    return new Slices.Joined(
        cell.officeOf(part),
        LongStream.range(first, first + part.rows()).toArray(),
        cell.rowsOf(part));
  }

  /** Takes the row of the part that stands at each place. */
  private void notePlanted(GeneratedCell.Part part, int[] rows) {
    int unplanted = part.rows() - part.planted().size();
    for (int place = 0; place < rows.length; place++) {
      if (rows[place] >= unplanted) {
        plantedIds.put(part.planted().get(rows[place] - unplanted), cell.firstIdOf(part) + place);
      }
    }
  }

  private long bytes() {
    return traffic.total().sent() + traffic.total().received();
  }
}
