package nearjoin.records.roles;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How roles are read under each revision of the tokeniser. Only the last is for new runs. */
public enum RoleRevision {
  FIRST,
  SECOND,
  THIRD;

  List<String> wordsOf(ColumnRole role, String text, @Nullable DateOrder dates) {
    return switch (this) {
      case FIRST -> EarlierForms.first(role, text, dates);
      case SECOND -> EarlierForms.second(role, text, dates);
      case THIRD -> NormalForms.of(role, text, dates);
    };
  }
}
