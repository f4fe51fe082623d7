package nearjoin.records.roles;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The maps of many offices.
 *
 * @param digest names their content, and outlasts it in the report of a run that is no longer kept
 * @param layouts null if only the digest is known
 */
public record ColumnMaps(
    @JsonProperty("digest") String digest,
    @JsonProperty("layouts") @Nullable List<Layout> layouts) {

  /** Stands for every office that no other layout names. */
  public static final String OTHER_OFFICES = "*";

  /** A map, and the offices that have it. */
  public record Layout(
      @JsonProperty("offices") List<String> offices, @JsonProperty("map") ColumnMap map) {}

  /** Takes each office's map. Equal content gives equal objects, however it was written. */
  public static ColumnMaps of(Map<String, ColumnMap> byOffice) {
    Map<ColumnMap, List<String>> offices = new LinkedHashMap<>();
    new TreeMap<>(byOffice)
        .forEach((office, map) -> offices.computeIfAbsent(map, _ -> new ArrayList<>()).add(office));
    return of(
        offices.entrySet().stream()
            .map(it -> new Layout(List.copyOf(it.getValue()), it.getKey()))
            .toList());
  }

  public static ColumnMaps everywhere(ColumnMap map) {
    return of(Map.of(OTHER_OFFICES, map));
  }

  public ColumnMap at(String office) {
    return Stream.of(office, OTHER_OFFICES)
        .flatMap(name -> all().stream().filter(it -> it.offices().contains(name)))
        .map(Layout::map)
        .findFirst()
        .orElse(ColumnMap.EMPTY);
  }

  /** The one map of {@link #everywhere}. */
  public ColumnMap sole() {
    if (!offices().equals(List.of(OTHER_OFFICES))) {
      throw new IllegalStateException("Roles are read through one office's map at a time.");
    }
    return all().getFirst().map();
  }

  /** Those that are named, which may include {@link #OTHER_OFFICES}. */
  public List<String> offices() {
    return all().stream().flatMap(it -> it.offices().stream()).toList();
  }

  public List<Layout> all() {
    return Objects.requireNonNull(layouts, "only the digest of these maps is known");
  }

  public ColumnMaps digestOnly() {
    return new ColumnMaps(digest, null);
  }

  public ByteWriter write(ByteWriter out) {
    return write(out, all());
  }

  public static ColumnMaps read(ByteReader in) {
    return of(in.list(() -> new Layout(in.list(in::text), ColumnMap.read(in))));
  }

  private static ColumnMaps of(List<Layout> layouts) {
    byte[] digest = Hashes.strong(write(new ByteWriter(), layouts).toBytes());
    return new ColumnMaps(HexFormat.of().formatHex(digest), layouts);
  }

  private static ByteWriter write(ByteWriter out, List<Layout> layouts) {
    return out.list(layouts, it -> it.map().write(out.list(it.offices(), out::text)));
  }
}
