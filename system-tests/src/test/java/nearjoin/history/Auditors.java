package nearjoin.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.ReviewService.Standing;

/** One auditor at each voter. They often judge the same pairs, and never repeat a write. */
record Auditors(Clients clients, History history, ReviewService service) {
  /** Begins the ids of records that only their own user judges and rewrites. */
  static final String LEFT_ALONE = "own-";

  private static final int REWRITTEN_A_DAY = 6;
  private static final int LONGEST_REST = 4;
  private static final int CONTENDED_PAIRS = 4;

  /** Some judged records get the same tokens again, and their verdicts must be carried over. */
  void rewriteSome(Day day, Random random) {
    List<Pair> judged = history.verdicts.judged();
    for (int i = 0; i < Math.min(REWRITTEN_A_DAY, judged.size()); i++) {
      Pair pair = pick(judged, random);
      String name = random.nextBoolean() ? pair.first() : pair.second();
      String office = Pair.officeOf(name);
      Edit old = history.live(office).get(Pair.idOf(name));
      if (old != null && history.members().contains(office) && !Erasures.isOwn(old.id())) {
        List<String> tokens = new ArrayList<>(old.tokens().reversed());
        if (random.nextInt(3) == 0 && !tokens.remove("AMENDED")) {
          tokens.add("AMENDED");
        }
        day.putFirst(office, old.id(), tokens);
      }
    }
  }

  CompletableFuture<Void> workUntil(CompletableFuture<?> end) {
    return CompletableFuture.allOf(
        clients.voters().stream()
            .map(voter -> clients.start(() -> keepJudging(voter, end)))
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Reads every judged pair from every voter of a healed cluster, once it has been carried over.
   */
  void readAll() throws InterruptedException {

    for (Pair pair : history.verdicts.judged()) {
      for (String voter : clients.voters()) {
        clients.insistOnValue(
            "see %s carry the verdict on %s over".formatted(voter, pair),
            () -> {
              if (read(voter, history.newestSeen(), pair)
                  .filter(it -> it.standing().pending())
                  .isEmpty()) {
                return Optional.of(pair);
              }
              clients.rest(LONGEST_REST);
              return Optional.empty();
            });
      }
    }
  }

  /** Each in the run that was judged, since the latest may no longer have the pair. */
  void readNewOnes() {
    Set<VerdictRecord.Write> writes = history.verdicts.takeUnread();
    clients.voters().stream()
        .map(voter -> clients.start(() -> readEach(voter, writes)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private String readEach(String voter, Set<VerdictRecord.Write> writes)
      throws InterruptedException {
    for (VerdictRecord.Write write : writes) {
      var _ =
          clients.insist(
              "read a verdict from " + voter, () -> read(voter, write.run(), write.pair()));
    }
    return voter;
  }

  private String keepJudging(String voter, CompletableFuture<?> end) throws InterruptedException {
    while (!end.isDone()) {
      Optional<History.Read> result = history.lastRead();
      List<Pair> pairs =
          result.stream()
              .flatMap(it -> it.pairs().stream())
              .filter(it -> !Pair.idOf(it.first()).startsWith(LEFT_ALONE))
              .toList();
      try {
        if (!pairs.isEmpty()) {
          judge(voter, result.get().run(), choose(pairs));
        }
      } catch (NearjoinException refused) {
        // It may have been saved all the same. The checker allows either.
      }
      clients.rest(LONGEST_REST);
    }
    return voter;
  }

  private Pair choose(List<Pair> published) {
    RandomGenerator random = ThreadLocalRandom.current();
    List<Pair> judged = history.verdicts.judged();
    List<Pair> choices =
        switch (random.nextInt(4)) {
          case 0 -> judged;
          case 1 -> judged.subList(Math.max(0, judged.size() - CONTENDED_PAIRS), judged.size());
          case 2 -> published.stream().filter(it -> !Erasures.wordsOf(it).isEmpty()).toList();
          default -> published;
        };
    return pick(choices.isEmpty() ? published : choices, random).withoutScore();
  }

  private void judge(String voter, long run, Pair pair) throws InterruptedException {
    Optional<Standing> seen = read(voter, run, pair).map(VerdictRecord.Read::standing);
    if (seen.isPresent() && seen.get().isPair()) {
      String note = history.verdicts.sending(pair, run, Erasures.wordsOf(pair));
      service.judge(voter, run, pair, seen.get().revision(), note);
      history.verdicts.acknowledged(pair, seen.get().notes(), note);
    }
  }

  private Optional<VerdictRecord.Read> read(String voter, long run, Pair pair)
      throws InterruptedException {
    List<String> known = history.verdicts.known(pair);
    History.Erased before = history.erased();
    Optional<VerdictRecord.Read> read =
        service
            .verdict(voter, run, pair)
            .map(
                it ->
                    new VerdictRecord.Read(
                        voter, run, pair, known, history.erasedSince(before), it));
    read.ifPresent(history.verdicts::read);
    return read;
  }

  private static Pair pick(List<Pair> pairs, RandomGenerator random) {
    return pairs.get(random.nextInt(pairs.size()));
  }
}
