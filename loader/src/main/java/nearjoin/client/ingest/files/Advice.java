package nearjoin.client.ingest.files;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;

/** Fits the readers' refusals to commands that lack the options of {@code load}. */
public final class Advice {
  private static final Pattern SENTENCE_END = Pattern.compile("(?<=[.?]) (?=[A-Z])");

  private Advice() {}

  /** The message less each later sentence that names an option which the pattern matches. */
  public static String without(String options, NearjoinException refusal) {
    List<String> sentences =
        SENTENCE_END.splitAsStream(String.valueOf(refusal.getMessage())).toList();
    return Stream.concat(
            sentences.stream().limit(1),
            sentences.stream().skip(1).filter(Pattern.compile(options).asPredicate().negate()))
        .collect(joining(" "));
  }
}
