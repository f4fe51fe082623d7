package nearjoin.lab.hubs;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.workload.Workload;
import nearjoin.records.tokens.Tokeniser;

/**
 * A workload's signatures, in batches. Beyond the workload's own, each is drawn anew from one of
 * them: it keeps its size, local ranks and last rank, and takes its other ranks from other rows of
 * its office. That is far quicker than making a record, but loses which ranks go together.
 *
 * <p>Each batch ends with planted rows. Each of those has one twin, in another office.
 */
final class GeneratedCell {
  private static final int BATCH_ROWS = 1 << 17;
  private static final int PAIRS_PER_DAY = 10_000;

  /** Ranks are drawn from so many rows on either side of the model, which stay in the cache. */
  private static final int NEARBY_ROWS = 5000;

  /**
   * Some of the rows that an office adds on a day.
   *
   * @param planted each is twice the number of a pair, plus 1 for its second row
   */
  record Part(int office, int day, long from, long to, LongArrayList planted) {
    int rows() {
      return (int) (to - from) + planted.size();
    }
  }

  private final Workload workload;
  private final int times;
  private final Plan plan;
  private final List<Part> parts = new ArrayList<>();
  private final IdentityHashMap<Part, Long> firstIds = new IdentityHashMap<>();
  private final Map<List<Integer>, SignatureList> models = new ConcurrentHashMap<>();
  private final SignatureList plantedModels;

  GeneratedCell(Workload workload, int times) throws InterruptedException {
    this.workload = workload;
    this.times = times;
    plan = new GeneratedPlan(workload, times).learn();
    for (int day = 0; day <= workload.lastDay(); day++) {
      addParts(day);
      plant(day);
    }
    long[] places = new long[workload.offices().size()];
    for (Part part : parts) {
      firstIds.put(part, SignatureId.of(part.office(), places[part.office()]));
      places[part.office()] += part.rows();
    }
    plantedModels = sign(parts.getFirst().office(), 0, 0, PAIRS_PER_DAY);
    if (times > 1) {
      parts.parallelStream()
          .filter(it -> it.from() == 0)
          .forEach(
              it ->
                  models.put(
                      List.of(it.office(), it.day()),
                      sign(it.office(), it.day(), 0, Long.MAX_VALUE)));
    }
  }

  Plan plan() {
    return plan;
  }

  /** An office's come in the order of their ids. */
  List<Part> partsOf(int day) {
    return parts.stream().filter(it -> it.day() == day).toList();
  }

  String officeOf(Part part) {
    return workload.offices().get(part.office());
  }

  long firstIdOf(Part part) {
    return Objects.requireNonNull(firstIds.get(part));
  }

  /** The day on which the later row of this planted row's pair comes. */
  static int dayOf(long planted) {
    return (int) (planted / 2 / PAIRS_PER_DAY);
  }

  /** Any thread may call it. */
  SignatureList rowsOf(Part part) {
    SignatureList rows =
        times == 1 ? sign(part.office(), part.day(), part.from(), part.to()) : redraw(part);
    for (long planted : part.planted().toArray()) {
      SplittableRandom random = new SplittableRandom(Hashes.mix(planted / 2));
      addRedrawn(plantedModels, random.nextInt(plantedModels.count()), random, rows);
    }
    return rows;
  }

  private void addParts(int day) {
    for (int office = 0; office < workload.offices().size(); office++) {
      long rows = workload.writtenIndexes(office, day).count() * times;
      for (long from = 0; from < rows; from += BATCH_ROWS) {
        parts.add(
            new Part(office, day, from, Math.min(rows, from + BATCH_ROWS), new LongArrayList()));
      }
    }
  }

  /** One row of each pair is of this day, and the other of any day so far. */
  private void plant(int day) {
    List<Part> today = partsOf(day);
    SplittableRandom random = new SplittableRandom(day);
    for (long pair = (long) day * PAIRS_PER_DAY;
        !today.isEmpty() && dayOf(2 * pair) == day;
        pair++) {
      Part one = today.get(random.nextInt(today.size()));
      Part other = parts.get(random.nextInt(parts.size()));
      if (one.office() != other.office()) {
        one.planted().add(2 * pair);
        other.planted().add(2 * pair + 1);
      }
    }
  }

  private SignatureList sign(int office, int day, long from, long to) {
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    Signer signer = plan.signer();
    SignatureList rows = new SignatureList();
    workload
        .writtenIndexes(office, day)
        .skip(from)
        .limit(to - from)
        .forEach(
            index ->
                signer.sign(
                    tokeniser.tokenise(workload.record(office, index, day).fieldsJson()), 0, rows));
    return rows;
  }

  private SignatureList redraw(Part part) {
    SignatureList real = Objects.requireNonNull(models.get(List.of(part.office(), part.day())));
    SplittableRandom random = new SplittableRandom(Hashes.mix(~firstIdOf(part)));
    SignatureList rows = new SignatureList();
    for (long row = part.from(); row < part.to(); row++) {
      if (row < real.count()) {
        rows.add(real, (int) row);
      } else {
        addRedrawn(real, (int) (row % real.count()), random, rows);
      }
    }
    return rows;
  }

  private void addRedrawn(
      SignatureList real, int model, SplittableRandom random, SignatureList into) {
    int localRanks = plan.order().localRanks();
    char[] ranks = Arrays.copyOfRange(real.ranks(), real.start(model), real.start(model + 1));
    int from = real.start(Math.max(0, model - NEARBY_ROWS));
    int to = real.start(Math.min(real.count(), model + NEARBY_ROWS));
    for (int at = 0; at < ranks.length - 1; at++) {
      if (ranks[at] >= localRanks && ranks[at] < ranks[ranks.length - 1]) {
        do {
          ranks[at] = real.ranks()[random.nextInt(from, to)];
        } while (ranks[at] < localRanks || ranks[at] > ranks[ranks.length - 1]);
      }
    }
    Arrays.sort(ranks);
    into.add(real.size(model), ranks, 0, ranks.length);
  }
}
