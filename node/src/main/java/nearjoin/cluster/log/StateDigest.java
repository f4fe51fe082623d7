package nearjoin.cluster.log;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.ToLongFunction;
import nearjoin.config.access.HashedCredential;

/**
 * Hashes all that a snapshot of a {@link LogState} would hold, so that voters can compare their
 * states. The order in which a set or map was filled does not count. Not thread-safe.
 */
public final class StateDigest {
  private static final Hasher64 HASH = Hashing.xxh3_64();
  private static final ObjectMapper PLAIN = mapper(new SimpleModule());

  private final ObjectMapper remembering =
      mapper(
          new SimpleModule()
              .addSerializer(RunReport.class, asNumber(this::ofUnchanging))
              .addSerializer(HashedCredential.class, asNumber(this::ofUnchanging))
              .addSerializer(WebhookMessage.class, asNumber(this::ofUnchanging))
              .addSerializer(DigestedMap.class, asNumber(DigestedMap::digest))
              .addSerializer(VerdictTable.class, asNumber(VerdictTable::digest))
              .addSerializer(Roster.class, asNumber(this::ofUnchanging)));

  /** Most of a state is reports that never change, and hashing them at each entry would be slow. */
  private IdentityHashMap<Object, Long> known = new IdentityHashMap<>();

  private IdentityHashMap<Object, Long> met = new IdentityHashMap<>();

  /** What each voter keeps for itself. */
  @JsonIgnoreProperties({"votersEntry", "epochEnds", "endedAtRestart", "displacedVerdicts"})
  private interface OwnParts {}

  public long of(LogState state) {
    long digest = hash(remembering, state);
    known = met;
    met = new IdentityHashMap<>();
    return digest;
  }

  static long ofValue(Object value) {
    return hash(PLAIN, value);
  }

  private long ofUnchanging(Object part) {
    Long before = known.get(part);
    long digest = before != null ? before : ofValue(part);
    met.put(part, digest);
    return digest;
  }

  private static long ofSet(Set<?> set) {
    return set.stream()
        .mapToLong(it -> it instanceof String name ? HASH.hashCharsToLong(name) : ofValue(it))
        .sum();
  }

  private static long hash(ObjectMapper mapper, Object value) {
    try {
      return HASH.hashBytesToLong(mapper.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectMapper mapper(SimpleModule module) {
    return JsonMapper.builder()
        .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
        .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
        .addMixIn(LogState.class, OwnParts.class)
        .addModule(
            module
                .addSerializer(byte[].class, asNumber(HASH::hashBytesToLong))
                .addSerializer(Set.class, asNumber(StateDigest::ofSet)))
        .build();
  }

  private static <T> JsonSerializer<T> asNumber(ToLongFunction<T> digest) {
    return new JsonSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator json, SerializerProvider provider)
          throws IOException {
        json.writeNumber(digest.applyAsLong(value));
      }
    };
  }
}
