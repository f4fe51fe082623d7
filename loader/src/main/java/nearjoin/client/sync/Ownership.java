package nearjoin.client.sync;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.client.OfficeClient.Listed;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.Source;
import nearjoin.records.sources.SourceTag;

/**
 * Whose each of an office's ids is. The office's log says so. A source takes an id of no source
 * only if the text is equal or its operator says so, and another source's only if it replaces that.
 */
final class Ownership {
  /** Owners are named. This stands for {@code load}, the API and every forgotten source. */
  static final String NOBODY = "";

  private final SourceTable table;
  private final String name;
  private final long ownTag;
  private final List<Source> sources;
  private final Optional<Source> self;
  private final Set<String> replaced = new LinkedHashSet<>();
  private final Map<Long, String> namesByTag = new HashMap<>();

  /** This source's name with each origin that its records have. */
  private final Set<String> origins = new TreeSet<>();

  /** By replaced source, how many of its records lie outside this one's prefix. */
  private final Map<String, Long> leftBehind = new TreeMap<>();

  Ownership(SourceTable table, List<Source> sources) {
    this.table = table;
    this.sources = sources;
    name = table.name();
    ownTag = SourceTag.of(name);
    self = named(name).or(() -> table.formerName().flatMap(this::named));
    table.replaces().stream().filter(other -> !other.contains("@")).forEach(replaced::add);
    replaced.addAll(
        sources.stream()
            .filter(it -> self.equals(Optional.of(it)) || replaced.contains(it.name()))
            .flatMap(it -> it.replaces().stream())
            .toList());
    replaced.remove(name);
    replaced.forEach(this::learnTag);
    sources.forEach(source -> learnTag(source.name()));
  }

  boolean hasPassed() {
    return self.filter(known -> known.stage() == Source.Stage.READ).isPresent();
  }

  /** When the source's last good pass began, or 0. */
  long lastPassMillis() {
    return Source.lastPassMillis(sources, name);
  }

  /** The limit on its age that the office has noted. */
  Optional<Duration> maxAge() {
    return self.map(Source::maxAgeSeconds).map(Duration::ofSeconds);
  }

  /** Whether the source has had a good pass between this list of sources and a later one. */
  boolean hasPassedSince(List<Source> later) {
    return Source.lastPassMillis(later, name) != lastPassMillis();
  }

  /** Whether its id belongs to another source that the office still follows. */
  boolean isOfAnotherSource(Listed record) {
    String writer = namesByTag.getOrDefault(SourceTag.withoutOrigin(record.sourceTag()), name);
    return !writer.equals(name) && !replaced.contains(writer);
  }

  /** Stands for an owner's ids whose records another writer has replaced. */
  static String editsOf(String owner) {
    return owner.equals(NOBODY) ? NOBODY : owner + " edited";
  }

  String ownerOf(Listed record) {
    return record.edited() ? editsOf(sourceOf(record)) : sourceOf(record);
  }

  private String sourceOf(Listed record) {
    long nameTag = SourceTag.withoutOrigin(record.sourceTag());
    if (nameTag == ownTag) {
      String origin = SourceTag.text(name, record.sourceTag());
      origins.add(origin);
      return origin;
    }
    return namesByTag.getOrDefault(nameTag, NOBODY);
  }

  void seeOutsidePrefix(Listed record) {
    if (!replaced.isEmpty()) {
      String owner = ownerOf(record);
      if (replaced.contains(owner)) {
        leftBehind.merge(owner, 1L, Long::sum);
      }
    }
  }

  /** They are not deleted, since a second source may be about to take that part of the old one. */
  List<String> notesOnLeftBehind() {
    return leftBehind.entrySet().stream()
        .map(
            left ->
                """
                The office keeps %d records of %s outside this prefix. No pass updates them, so runs go \
                without the office until another source replaces %2$s too, or you run `sync --forget %2$s`. \
                That keeps them, or with --delete-records deletes them."""
                    .formatted(left.getValue(), left.getKey()))
        .toList();
  }

  /**
   * Gives this source the ids that it may have, and skips its rows for all others. Returns the
   * names of the sources that it replaces.
   */
  List<String> takeOver(Differences differences, Pass.Consent consent) throws SQLException {
    boolean adopt = consent == Pass.Consent.ADOPT;
    takeOverOtherOrigins(differences, adopt);
    for (Source other : others()) {
      if (adopt && other.idPrefix().equals(table.idPrefix())) {
        replaced.add(other.name());
      } else if (!replaced.contains(other.name())) {
        leaveTo(other.name(), differences);
      }
    }
    for (String other : replaced) {
      differences.inherit(other);
    }
    if (adopt) {
      differences.reassign(NOBODY);
      differences.reassign(editsOf(differences.self()));
    } else if (consent == Pass.Consent.NONE) {
      differences.skipUnequalRows(NOBODY, "A record that is not this source's has its id.");
    }
    return List.copyOf(replaced);
  }

  /** A new source with another's ids is most likely that one, under an edited query or URL. */
  private void leaveTo(String other, Differences differences) throws SQLException {
    differences.reassign(editsOf(other), other);
    long shared = differences.shareOf(other).withRow();
    if (shared > 0 && self.filter(known -> known.stage() != Source.Stage.TRIED).isEmpty()) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          """
          %d of these ids belong to the source %s, so nothing was changed. Keep two tables apart \
          with --id-prefix. If this one takes its place, as after an edit of the query, URL or user, \
          add --replaces %2$s."""
              .formatted(shared, other));
    }
    differences.skipRows(other, "Its id belongs to the source " + other + ".");
  }

  /** A database that has moved looks like another one at the same URL. */
  private void takeOverOtherOrigins(Differences differences, boolean adopt) throws SQLException {
    for (String origin : origins.stream().filter(it -> !it.equals(differences.self())).toList()) {
      if (adopt || table.replaces().contains(origin)) {
        differences.inherit(origin);
      } else if (differences.shareOf(origin).records() == 0) {
        differences.reassign(editsOf(origin), NOBODY);
      } else {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            """
            %d of this source's records came from another machine or database, or SQLite folder, at the same URL, so nothing \
            was changed. Keep two databases apart with --id-prefix. If this one takes its place, as after \
            a move, add --replaces %s. If that would recur, as in containers or with a folder for each export, also give it a name with --origin."""
                .formatted(differences.shareOf(origin).records(), origin));
      }
    }
  }

  /**
   * On a source's first good pass, the failed tries that were most likely this one, mistyped. One
   * that is real comes back with its next try.
   */
  List<String> mistakes(List<String> followed) {
    return others().stream()
        .filter(other -> !hasPassed() && other.isMistakeFor(name, table.idPrefix()))
        .map(Source::name)
        .filter(other -> !followed.contains(other))
        .toList();
  }

  /**
   * An earlier form of a source with no id in common, as when it is empty, shows in no other way.
   */
  Optional<String> note(List<String> followed) {
    return others().stream()
        .filter(other -> !hasPassed() && other.stage() != Source.Stage.TRIED)
        .filter(other -> other.idPrefix().equals(table.idPrefix()))
        .map(Source::name)
        .filter(other -> !followed.contains(other) && !replaced.contains(other))
        .findFirst()
        .map(
            other ->
                "The office also follows %s under this prefix. If %s takes its place, add --replaces %1$s."
                    .formatted(other, name));
  }

  private List<Source> others() {
    return sources.stream().filter(source -> !self.equals(Optional.of(source))).toList();
  }

  private Optional<Source> named(String wanted) {
    return sources.stream().filter(source -> source.name().equals(wanted)).findAny();
  }

  private void learnTag(String source) {
    namesByTag.put(SourceTag.of(source), source);
  }
}
