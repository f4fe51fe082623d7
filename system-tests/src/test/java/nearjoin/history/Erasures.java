package nearjoin.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * An admin who erases a record on most nights. Each is a near-copy with a word of its own, so that
 * the disks can be searched for it. Its office's writer deletes it first, since only one writer's
 * sequence numbers can be foretold.
 */
final class Erasures {
  private static final int PLANTED_A_DAY = 3;
  private static final int TRIES_UNDER_FAULTS = 3;
  private static final int LONGEST_DELAY = 40;

  private record Target(String office, String id, String word) {
    String name() {
      return Pair.name(office, id);
    }
  }

  private final Clients clients;
  private final History history;
  private final ReviewService service;
  private final Disks disks;
  private final Random random;
  private final List<Target> planted = new ArrayList<>();
  private final List<Target> begun = new ArrayList<>();
  private int plantedEver;

  Erasures(Clients clients, History history, ReviewService service, Disks disks, Random random) {
    this.clients = clients;
    this.history = history;
    this.service = service;
    this.disks = disks;
    this.random = random;
  }

  /** The words of a pair's records that will have to go, for a note to quote. */
  static String wordsOf(Pair pair) {
    return String.join(
        " ",
        Stream.of(pair.first(), pair.second())
            .map(Pair::idOf)
            .filter(Erasures::isOwn)
            .map(Erasures::wordOf)
            .toList());
  }

  static boolean isOwn(String id) {
    return id.startsWith("erasable");
  }

  void plantIn(Day day) {
    for (int i = 0; i < PLANTED_A_DAY; i++) {
      day.anyPut(random).ifPresent(original -> plant(day, original));
    }
  }

  /** Adds a deletion at one of the offices to the day, and returns the end of the first tries. */
  CompletableFuture<?> begin(Day day, Collection<String> offices) {
    List<Target> choices = planted.stream().filter(it -> offices.contains(it.office())).toList();
    if (choices.isEmpty() || random.nextInt(4) == 0) {
      return CompletableFuture.completedFuture(null);
    }
    // The oldest are the likeliest, since they are in kept runs and have verdicts.
    Target target = choices.get((int) (choices.size() * Math.pow(random.nextDouble(), 2)));
    planted.remove(target);
    begun.add(target);
    Edit deletion = day.delete(target.office(), target.id(), random);
    return clients.start(() -> tryUnderFaults(target, deletion));
  }

  /** Repeats each on the healed cluster until it is complete, and then searches the disks. */
  void finish() throws InterruptedException {
    for (Target target : begun) {
      clients.insist("erase " + target.name(), () -> complete(target));
      history.searched(target.name(), disks.filesWith(target.word()));
    }
    begun.clear();
  }

  private void plant(Day day, Edit original) {
    List<String> offices = List.copyOf(day.edits.keySet());
    String id = "erasable-" + plantedEver++;
    Target target = new Target(offices.get(random.nextInt(offices.size())), id, wordOf(id));
    List<String> tokens = new ArrayList<>(original.tokens());
    tokens.add(target.word());
    day.putFirst(target.office(), id, tokens);
    planted.add(target);
  }

  /** Of letters alone, and no part of another, nor of the id, which may stay. */
  private static String wordOf(String id) {
    return "SECRETQ" + Texts.letters(Integer.parseInt(id.substring(id.indexOf('-') + 1))) + "QEND";
  }

  private Target tryUnderFaults(Target target, Edit deletion) throws InterruptedException {
    while (!history.isAcknowledged(target.office(), deletion)) {
      clients.rest(1);
    }
    clients.rest(LONGEST_DELAY);
    for (int left = TRIES_UNDER_FAULTS; left > 0 && !isErased(target); left--) {
      try {
        var _ = erase(target);
      } catch (NearjoinException refused) {
        clients.rest(2);
      }
    }
    return target;
  }

  private Target complete(Target target) throws InterruptedException {
    Map<String, String> notReached = isErased(target) ? Map.of() : erase(target);
    if (!notReached.isEmpty()) {
      notReached.values().forEach(disks::deleteWhatItNames);
      throw new NearjoinException(ErrorCode.NOT_READY, "Not reached: " + notReached);
    }
    return target;
  }

  private Map<String, String> erase(Target target) throws InterruptedException {
    history.erasing(target.name());
    Map<String, String> notReached = service.erase(target.office(), target.id());
    if (notReached.isEmpty()) {
      history.erased(target.name());
    }
    return notReached;
  }

  private boolean isErased(Target target) {
    return history.erased().surely().contains(target.name());
  }
}
