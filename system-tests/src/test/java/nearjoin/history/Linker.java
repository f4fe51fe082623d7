package nearjoin.history;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.client.Target;

/** An auditor who adds, withdraws and lists links at any voter, and never repeats a write. */
record Linker(Clients clients, History history, Api api, Links links, Random random)
    implements FeatureUser {
  /** So that all fit one page, and most stand for a whole run. */
  private static final int MOST_STANDING = 40;

  private static final int PAGE = 1_000;

  @Override
  public boolean writesToVoters() {
    return true;
  }

  @Override
  public void use() throws InterruptedException {
    List<Links.Ends> standing =
        links.lives.keySet().stream().filter(it -> links.lives.get(it).stands()).toList();
    if (random.nextInt(3) == 0) {
      var _ = list(clients.anyVoter());
    } else if (random.nextInt(MOST_STANDING) < standing.size()) {
      withdraw(pick(standing));
    } else {
      var _ = add();
    }
  }

  /** One link is sure to stand before the next run, however short the calm is. */
  @Override
  public void morning() throws InterruptedException {
    if (history.lastRead().filter(it -> !it.pairs().isEmpty()).isPresent()) {
      clients.insistOnValue("add a link", this::add);
      for (String voter : clients.voters()) {
        clients.insist("list the links at " + voter, () -> list(voter));
      }
    }
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return links.check();
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of("links", links.lives.size(), "lists of links", links.listings.size());
  }

  private Optional<Links.Ends> add() throws InterruptedException {
    List<Pair> pairs = history.lastRead().map(History.Read::pairs).orElse(List.of());
    if (pairs.isEmpty()) {
      return Optional.empty();
    }
    Links.Ends ends = Links.Ends.of(anyRecord(pairs), anyRecord(pairs));
    Links.Life life = new Links.Life(history.moment(), history.newestSeen());
    if (ends.first().equals(ends.second()) || links.lives.putIfAbsent(ends, life) != null) {
      return Optional.empty();
    }
    String note = Erasures.wordsOf(new Pair(ends.first(), ends.second(), 0, 0, ""));
    var _ = api.send(clients.anyVoter(), "PUT", ends.at("links"), Map.of("note", note));
    life.saved = history.moment();
    return Optional.of(ends);
  }

  private void withdraw(Links.Ends ends) throws InterruptedException {
    links
        .lives
        .get(ends)
        .withdraw(
            history, () -> api.send(clients.anyVoter(), "DELETE", ends.at("links"), new byte[0]));
  }

  private Set<Links.Ends> list(String voter) throws InterruptedException {
    long asked = history.moment();
    History.Erased before = history.erased();
    Set<Links.Ends> listed = listed(api, voter);
    links.listings.add(
        new Links.Listing(voter, asked, history.moment(), history.erasedSince(before), listed));
    return listed;
  }

  /** Mostly one that has a pair. Otherwise any, or one that may be erased later. */
  private String anyRecord(List<Pair> pairs) {
    String office = pick(history.members());
    int draw = random.nextInt(6);
    List<String> ids =
        history.live(office).keySet().stream()
            .filter(id -> draw == 0 || (draw == 1 && Erasures.isOwn(id)))
            .toList();
    return ids.isEmpty()
        ? pick(pairs.stream().flatMap(it -> Stream.of(it.first(), it.second())).distinct().toList())
        : Pair.name(office, pick(ids));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static Set<Links.Ends> listed(Api api, String voter) throws InterruptedException {
    return api.get(voter, Target.of("links").with("limit", PAGE))
        .required("items")
        .valueStream()
        .map(it -> Links.Ends.of(Pair.name(it.required("a")), Pair.name(it.required("b"))))
        .collect(Collectors.toSet());
  }
}
