package nearjoin.docs;

import static java.util.stream.Collectors.joining;
import static nearjoin.docs.Markdown.anchor;
import static nearjoin.docs.Markdown.code;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Turns the OpenAPI document into a page of calls and a page of schemas. */
final class ApiReference {
  private static final List<String> FIELDS = List.of("Field", "Type", "Meaning");
  private static final List<String> CONSTRAINTS =
      List.of("format", "minimum", "maximum", "maxLength", "minItems", "maxItems", "default");

  private record Call(String request, JsonNode operation) {
    String id() {
      return operation.path("operationId").asText();
    }

    String summary() {
      return operation.path("summary").asText();
    }
  }

  private final JsonNode document;

  ApiReference(JsonNode document) {
    this.document = document;
  }

  String calls() {
    List<Call> calls = new ArrayList<>();
    for (var path : document.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        String request = method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey();
        calls.add(new Call(code(request), method.getValue()));
      }
    }
    Markdown page = new Markdown("The HTTP API", "`openapi.yaml`");
    page.block(description(document.path("info")));
    page.heading(2, "Calls");
    page.block("Any call may also answer with an [error](schemas.md#error).");
    page.table(
        List.of("Call", "Purpose"),
        calls.stream()
            .map(it -> List.of("[%s](%s)".formatted(it.request(), anchor(it.id())), it.summary()))
            .toList());
    calls.forEach(call -> describe(page, call));
    return page.toString();
  }

  String schemas() {
    Markdown page = new Markdown("The API's schemas", "`openapi.yaml`");
    page.heading(2, "Error");
    body(page, "Answer", document.at("/components/responses/Error"));
    for (var schema : document.at("/components/schemas").properties()) {
      page.heading(2, schema.getKey());
      page.block("Type: " + type(schema.getValue()) + ". " + description(schema.getValue()));
      page.table(FIELDS, fields("", schema.getValue()));
    }
    return page.toString();
  }

  private void describe(Markdown page, Call call) {
    JsonNode operation = call.operation();
    page.heading(3, call.id());
    page.block(call.request() + ", with access " + code(operation.path("x-access").asText()));
    page.block(call.summary() + ". " + description(operation));
    page.table(
        List.of("Parameter", "In", "Type", "Meaning"),
        operation
            .path("parameters")
            .valueStream()
            .map(this::resolve)
            .map(
                it ->
                    List.of(
                        name(it.path("name").asText(), it.path("required").asBoolean()),
                        it.path("in").asText(),
                        type(it.path("schema")),
                        description(it)))
            .toList());
    if (operation.has("requestBody")) {
      body(page, "Request", resolve(operation.path("requestBody")));
    }
    for (var response : operation.path("responses").properties()) {
      if (!response.getKey().equals("default")) {
        body(page, "Answer " + response.getKey(), resolve(response.getValue()));
      }
    }
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
  }

  private static void body(Markdown page, String title, JsonNode body) {
    page.block("**" + title + ".** " + description(body));
    for (var content : body.path("content").properties()) {
      // Generated clients take JSON Lines for text, so a line's schema stands apart.
      boolean byLine = content.getValue().has("x-itemSchema");
      JsonNode schema = content.getValue().path(byLine ? "x-itemSchema" : "schema");
      String form = byLine ? "JSON Lines, each" : code(content.getKey());
      page.block(form + ": " + type(schema) + ". " + description(schema));
      page.table(FIELDS, fields("", schema));
    }
  }

  /** The rows for a schema's fields and theirs, short of those that a named schema lists. */
  private static List<List<String>> fields(String path, JsonNode schema) {
    List<List<String>> rows = new ArrayList<>();
    String prefix = path.isEmpty() ? "" : path + ".";
    for (var field : schema.path("properties").properties()) {
      boolean required = texts(schema.path("required")).anyMatch(field.getKey()::equals);
      String name = prefix + field.getKey();
      rows.add(
          List.of(name(name, required), type(field.getValue()), description(field.getValue())));
      rows.addAll(fields(name, field.getValue()));
    }
    schema.path("allOf").forEach(part -> rows.addAll(fields(path, part)));
    schema.path("oneOf").forEach(part -> rows.addAll(fields(path, part)));
    if (schema.has("items")) {
      rows.addAll(fields(path + "[]", schema.path("items")));
    }
    if (schema.has("additionalProperties")) {
      rows.addAll(fields(prefix + "*", schema.path("additionalProperties")));
    }
    return rows;
  }

  private static String type(JsonNode schema) {
    String constraints =
        CONSTRAINTS.stream()
            .filter(schema::has)
            .map(key -> key + " " + schema.path(key).asText())
            .collect(joining(", "));
    return bareType(schema) + (constraints.isEmpty() ? "" : " (" + constraints + ")");
  }

  private static String bareType(JsonNode schema) {
    if (schema.has("$ref")) {
      String name = schema.path("$ref").asText().replaceFirst(".*/", "");
      return "[%s](schemas.md%s)".formatted(name, anchor(name));
    } else if (schema.has("allOf")) {
      return schema.path("allOf").valueStream().map(ApiReference::type).collect(joining(" and "));
    } else if (schema.has("oneOf")) {
      return schema.path("oneOf").valueStream().map(ApiReference::type).collect(joining(" or "));
    } else if (schema.has("enum")) {
      return texts(schema.path("enum")).map(Markdown::code).collect(joining(", "));
    } else if (schema.has("const")) {
      return code(schema.path("const").asText());
    } else if (schema.has("items")) {
      return "array of " + type(schema.path("items"));
    } else if (schema.path("additionalProperties").isObject()) {
      return "map of " + type(schema.path("additionalProperties"));
    } else if (schema.path("type").isArray()) {
      return texts(schema.path("type")).collect(joining(" or "));
    }
    return schema.path("type").asText(schema.has("properties") ? "object" : "any");
  }

  private static String name(String name, boolean required) {
    return code(name) + (required ? " (required)" : "");
  }

  private static String description(JsonNode node) {
    String examples = texts(node.path("examples")).map(Markdown::code).collect(joining(", "));
    return node.path("description").asText()
        + (examples.isEmpty() ? "" : " For example " + examples + ".");
  }

  private static Stream<String> texts(JsonNode array) {
    return array.valueStream().map(it -> it.isValueNode() ? it.asText() : it.toString());
  }
}
