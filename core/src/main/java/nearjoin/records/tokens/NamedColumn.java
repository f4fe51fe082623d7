package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;
import nearjoin.records.roles.ColumnRole;
import org.jspecify.annotations.Nullable;

/** What an office's records are compared by: a role, one of a role's columns, or a field. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record NamedColumn(
    @JsonProperty("role") @Nullable ColumnRole role,
    @JsonProperty("column") @Nullable String column) {

  /** A rule may respell a column's name without making it another. */
  public NamedColumn {
    column = column == null ? null : column.toLowerCase(Locale.ROOT);
  }

  /** Whether it is this role or column, or a column of this role. */
  public boolean isCalled(String name) {
    return name.equalsIgnoreCase(column) || (role != null && name.equals(role.toString()));
  }

  /** Whether the two could stand for each other, as two names of one field do. */
  public boolean isBeside(NamedColumn other) {
    return role == other.role && column != null && other.column != null && !equals(other);
  }

  /** For a sentence. */
  public String inWords() {
    if (column == null) {
      return "the role " + role;
    }
    return "the column '" + column + "'" + (role == null ? "" : " of the role " + role);
  }
}
