package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Marks a rule that names roles wherever another names fields.
 *
 * @param none placeholders, which count as no value in any of its roles
 */
public record ByRole(@JsonProperty("none") List<String> none) {
  public ByRole {
    none = List.copyOf(none);
  }

  public ByteWriter write(ByteWriter out) {
    return out.list(none, out::text);
  }

  public static ByRole read(ByteReader in) {
    return new ByRole(in.list(in::text));
  }
}
