package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Collects the JSON names that can occur under some types, and the ones not given explicitly. */
final class JsonNames {
  private final SortedSet<String> paths = new TreeSet<>();
  private final SortedSet<String> unpinned = new TreeSet<>();
  private final Set<Class<?>> enclosing = new HashSet<>();

  SortedSet<String> paths() {
    return paths;
  }

  /** Fields that lack {@code @JsonProperty}, and entries that lack {@code @JsonTypeName}. */
  SortedSet<String> unpinned() {
    return unpinned;
  }

  void add(String path, Type type) {
    paths.add(path);
    if (type instanceof ParameterizedType container) {
      for (Type element : container.getActualTypeArguments()) {
        add(path, element);
      }
    } else if (type instanceof Class<?> own
        && own.getName().startsWith("nearjoin.")
        && enclosing.add(own)) {
      addParts(path, own);
      enclosing.remove(own);
    }
  }

  private void addParts(String path, Class<?> type) {
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        paths.add(path + "=" + ((Enum<?>) constant).name());
      }
    } else if (type.isInterface()) {
      for (Class<?> kind : type.getPermittedSubclasses()) {
        JsonTypeName name = kind.getAnnotation(JsonTypeName.class);
        if (name == null) {
          unpinned.add(kind.getName());
        }
        add(path + ":" + (name == null ? kind.getSimpleName() : name.value()), kind);
      }
    } else {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && !field.isAnnotationPresent(JsonValue.class)) {
          addField(path, field);
        }
      }
    }
  }

  private void addField(String path, Field field) {
    if (field.isAnnotationPresent(JsonUnwrapped.class)) {
      add(path, field.getGenericType());
      return;
    }
    JsonProperty name = field.getAnnotation(JsonProperty.class);
    if (name == null || name.value().isEmpty()) {
      unpinned.add(field.getDeclaringClass().getName() + "#" + field.getName());
    }
    add(path + "." + (name == null ? field.getName() : name.value()), field.getGenericType());
  }
}
