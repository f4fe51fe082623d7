package nearjoin.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The furthest that this client has seen each history come. It presents that with every call, so a
 * node notices that it has gone back even if all other nodes that knew have gone back too. Their
 * file has a line for each: the node, a space and {@code SCOPE=RANK.TEXT}. Thread-safe.
 */
final class Receipts {
  static final String HEADER = "Nearjoin-Receipt";

  private static final Pattern RECEIPT = Pattern.compile("([0-9a-z-]+)=([0-9a-z]+)\\.[0-9a-z]+");
  private static final String EVERY_NODE = "*";
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private final LongSupplier nanos;
  private final Map<String, Kept> byScope = new TreeMap<>();
  private final Map<String, Set<String>> scopesByNode = new HashMap<>();
  private @Nullable Path file;
  private Consumer<String> warnings = _ -> {};
  private boolean unsaved;
  private long savedNanos;

  private record Kept(String node, String rank, String receipt) {}

  Receipts(LongSupplier nanos) {
    this.nanos = nanos;
    savedNanos = nanos.getAsLong();
  }

  /** Takes in the file's, and saves there from now on. Other processes may share it. */
  synchronized void keepIn(Path file, Consumer<String> warnings) {
    this.file = file;
    this.warnings = warnings;
    try {
      read(file);
    } catch (IOException e) {
      giveUpFile(e);
    }
  }

  /** The header's value for a call to the node. */
  synchronized Optional<String> presentTo(String node) {
    return Stream.of(node, EVERY_NODE)
        .flatMap(it -> scopesByNode.getOrDefault(it, Set.of()).stream())
        .flatMap(scope -> Stream.ofNullable(byScope.get(scope)))
        .map(Kept::receipt)
        .reduce((one, other) -> one + "," + other);
  }

  /** Takes the header of the node's answer. */
  synchronized void note(String node, String header) {
    Stream.of(header.split(",", -1)).forEach(receipt -> unsaved |= take(node, receipt.strip()));
    if (nanos.getAsLong() - savedNanos >= SAVE_INTERVAL.toNanos()) {
      save();
    }
  }

  synchronized void save() {
    if (unsaved && file != null) {
      try {
        read(file);
        PrivateFiles.write(
            file,
            byScope.values().stream()
                .map(it -> it.node() + " " + it.receipt() + "\n")
                .collect(Collectors.joining()));
      } catch (IOException | NearjoinException e) {
        giveUpFile(e);
      }
      unsaved = false;
      savedNanos = nanos.getAsLong();
    }
  }

  private void giveUpFile(Exception failure) {
    warnings.accept("Receipts cannot be kept in %s: %s".formatted(file, failure.getMessage()));
    file = null;
  }

  private void read(Path from) throws IOException {
    try {
      for (String line : Files.readAllLines(from, StandardCharsets.ISO_8859_1)) {
        int space = line.indexOf(' ');
        var _ = space > 0 && take(line.substring(0, space), line.substring(space + 1).strip());
      }
    } catch (NoSuchFileException _) {
      // No answer has had a receipt yet.
    }
  }

  /** Returns whether it is the highest so far. */
  private boolean take(String node, String receipt) {
    Matcher parts = RECEIPT.matcher(receipt);
    if (!parts.matches()) {
      return false;
    }
    String scope = parts.group(1);
    Kept offered = new Kept(scope.startsWith("log-") ? EVERY_NODE : node, parts.group(2), receipt);
    scopesByNode.computeIfAbsent(offered.node(), _ -> new TreeSet<>()).add(scope);
    Kept known = byScope.get(scope);
    boolean isHighest = known == null || offered.rank().compareTo(known.rank()) > 0;
    if (isHighest) {
      byScope.put(scope, offered);
    }
    return isHighest;
  }
}
