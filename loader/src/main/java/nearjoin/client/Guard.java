package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a series of bulk writes leave alone whatever was written after their client looked. The
 * office checks each line as it commits, and refuses them all once it has lost anything that the
 * client has seen. The series' own earlier lines count as written later too.
 */
public final class Guard {
  private static final int NAMED_IDS = 10;

  private final long after;
  private final @Nullable Long touch;
  private final @Nullable String source;
  private final List<String> leftIds = new ArrayList<>();
  private String mark;
  private long left;

  private Guard(OfficeClient.Size seen, @Nullable String source) {
    this.after = seen.sequence();
    this.touch = seen.touch();
    this.mark = seen.mark();
    this.source = source;
  }

  /** Ask for {@code seen} before reading anything that the writes rest on. */
  public static Guard after(OfficeClient.Size seen) {
    return new Guard(seen, null);
  }

  /** What these writes put becomes the source's own, and other sources' records stay too. */
  public static Guard forSource(String source, OfficeClient.Size seen) {
    return new Guard(seen, source);
  }

  /** How many lines the office has left out. */
  public synchronized long left() {
    return left;
  }

  /** The ids of the first few of them. */
  public synchronized List<String> leftIds() {
    return List.copyOf(leftIds);
  }

  /** The office's position after the last write. */
  public synchronized String mark() {
    return mark;
  }

  synchronized Target addTo(Target write) {
    return write
        .with("after", after)
        .with("mark", mark)
        .with("touch", touch)
        .with("source", source);
  }

  synchronized void note(JsonNode answer) {
    mark = answer.path("mark").asText();
    left += answer.path("left").asLong();
    answer
        .path("left_ids")
        .valueStream()
        .limit(NAMED_IDS - leftIds.size())
        .forEach(id -> leftIds.add(id.asText()));
  }
}
