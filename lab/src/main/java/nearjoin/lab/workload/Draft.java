package nearjoin.lab.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import nearjoin.lab.workload.SyntheticRecord.Field;

/** A record's fields while they are being written or edited. The first is its kind. */
final class Draft {
  private final List<Field> fields = new ArrayList<>(16);

  Draft(String kind) {
    add("kind", kind);
  }

  Draft(Draft source) {
    fields.addAll(source.fields);
  }

  void add(String name, String value) {
    fields.add(new Field(name, value));
  }

  /** Does nothing to a record without such a field. */
  void edit(String name, UnaryOperator<String> change) {
    fields.replaceAll(
        field -> field.name().equals(name) ? new Field(name, change.apply(field.value())) : field);
  }

  boolean has(String name) {
    return fields.stream().anyMatch(field -> field.name().equals(name));
  }

  List<Field> fields() {
    return fields;
  }

  /** Every field but the kind, which no clerk gets wrong. */
  List<Field> editableFields() {
    return fields.subList(1, fields.size());
  }
}
