package nearjoin.client.ingest.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.NestedMembers;
import nearjoin.records.rows.RowOptions;
import org.jspecify.annotations.Nullable;

/** A file's top-level columns, and then one for each path that the options name within them. */
final class NestedColumns {
  private record Path(String name, int column, int root, boolean stays) {}

  private final RowOptions options;
  private final List<String> names = new ArrayList<>();
  private final List<Path> paths = new ArrayList<>();
  private final List<SchemaNode> excluded = new ArrayList<>();

  NestedColumns(List<SchemaNode> top, RowOptions options) {
    this.options = options;
    top.forEach(column -> names.add(column.name().strip()));
    for (String path :
        Stream.concat(options.pathsTakenOut().stream(), options.pathsRespelt().stream()).toList()) {
      boolean everywhere = Columns.isAmong(path, options.excluded()) && !options.id().names(path);
      for (int root = 0;
          root < top.size() && (everywhere || !Columns.isAmong(path, names));
          root++) {
        Optional<SchemaNode> found = find(top.get(root), path);
        if (found.isPresent() && !names.get(root).equalsIgnoreCase(path)) {
          paths.add(new Path(path, names.size(), root, options.pathsRespelt().contains(path)));
          names.add(path);
          found
              .filter(it -> Columns.isAmong(path, options.excluded()))
              .filter(it -> !isMap(it) && !options.id().namesWithin(path))
              .ifPresent(excluded::add);
        }
      }
    }
  }

  List<String> names() {
    return names;
  }

  /** Such a member is not read, since it may have no text. It holds no part of the id. */
  boolean isExcluded(SchemaNode member) {
    return excluded.contains(member);
  }

  /** The top-level columns that must be read. */
  int[] usedBy(Columns columns) {
    return IntStream.range(0, names.size() - paths.size())
        .filter(
            at ->
                columns.uses(at)
                    || paths.stream().anyMatch(it -> it.root == at && columns.uses(it.column)))
        .toArray();
  }

  /** Respells the value at each path, or moves it from its top-level cell to its own. */
  void lift(List<@Nullable Object> cells) {
    for (Path path : paths) {
      Object whole = cells.get(path.root);
      if (whole != null && !whole.equals("")) {
        String root = names.get(path.root);
        Map<String, Object> members =
            new HashMap<>(Map.of(root, new RawValue(new String(Json.bytes(whole), UTF_8))));
        if (path.stays) {
          var _ =
              NestedMembers.respell(members, path.name, options.cells().at(path.name, it -> it));
        } else {
          NestedMembers.lift(members, List.of(path.name));
        }
        if (Columns.isAmong(path.name, options.excluded())) {
          NestedMembers.drop(members, path.name);
        }
        cells.set(path.root, members.get(root));
        cells.set(path.column, members.get(path.name));
      }
    }
  }

  /** The path begins with the node's name. A map may have any key, and stands for all below it. */
  private static Optional<SchemaNode> find(SchemaNode node, String path) {
    String name = node.name().strip();
    if (name.equalsIgnoreCase(path)) {
      return Optional.of(node);
    }
    SchemaNode inner = node;
    while (inner instanceof GroupNode list && list.isList()) {
      inner = list.getListElement();
    }
    if (!(inner instanceof GroupNode group)
        || !path.regionMatches(true, 0, name + ".", 0, name.length() + 1)) {
      return Optional.empty();
    }
    return group.isMap()
        ? Optional.of(group)
        : group.children().stream()
            .flatMap(it -> find(it, path.substring(name.length() + 1)).stream())
            .findFirst();
  }

  private static boolean isMap(SchemaNode node) {
    return node instanceof GroupNode group && group.isMap();
  }
}
