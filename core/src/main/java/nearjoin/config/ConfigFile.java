package nearjoin.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Link;
import nearjoin.net.transport.Rate;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/** Reads and writes a record as a versioned JSON file, with paths relative to the file. */
public final class ConfigFile {
  private static final int VERSION = 1;
  private static final String FOLDER = "folder";
  private static final JsonMapper JSON = mapper();

  private ConfigFile() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      JsonNode tree = JSON.readTree(Files.readString(file));
      if (!(tree instanceof ObjectNode object) || tree.path("version").asInt() != VERSION) {
        throw new NearjoinException(
            ErrorCode.UNSUPPORTED_VERSION,
            file + ": expected a JSON object with \"version\": " + VERSION + ".");
      }
      object.remove("version");
      return JSON.reader().withAttribute(FOLDER, folderOf(file)).treeToValue(object, type);
    } catch (JsonMappingException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + place(e) + ": " + reason(e), e);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + line + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Cannot read " + file + ": " + e, e);
    }
  }

  public static void write(Path file, Record value) {
    PrivateFiles.write(file, text(file, value));
  }

  /** What {@link #write} would put there. */
  public static String text(Path file, Record value) {
    try {
      String fields = JSON.writer().withAttribute(FOLDER, folderOf(file)).writeValueAsString(value);
      ObjectNode object = JSON.createObjectNode().put("version", VERSION);
      object.setAll((ObjectNode) JSON.readTree(fields));
      return object.toPrettyString() + "\n";
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("Cannot write a " + value.getClass() + " as JSON.", e);
    }
  }

  static <T> T require(String key, @Nullable T value) {
    if (value == null) {
      throw refusal("'" + key + "' is missing.");
    }
    return value;
  }

  static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }

  private static String place(JsonMappingException e) {
    return e.getPath().isEmpty()
        ? ""
        : e.getPath().stream()
            .map(step -> Objects.toString(step.getFieldName(), String.valueOf(step.getIndex())))
            .collect(Collectors.joining(".", ", at ", ""));
  }

  private static String reason(JsonMappingException e) {
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "unknown key; the keys are " + unknown.getKnownPropertyIds() + ".";
    }
    return e.getCause() instanceof NearjoinException cause
        ? String.valueOf(cause.getMessage())
        : e.getOriginalMessage();
  }

  private static JsonMapper mapper() {
    SimpleModule texts = new SimpleModule();
    asText(texts, Address.class, (text, _) -> Address.parse(text), (value, _) -> value);
    asText(texts, Rate.class, (text, _) -> Rate.parse(text), (value, _) -> value);
    asText(texts, Link.class, (text, _) -> Link.parse(text), (value, _) -> value);
    asText(texts, Threshold.class, (text, _) -> Threshold.parse(text), (value, _) -> value);
    asText(
        texts,
        Path.class,
        (text, folder) -> folder.resolve(text).normalize(),
        ConfigFile::relative);
    return JsonMapper.builder()
        .addModule(texts)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .build();
  }

  /** Stores a type as a JSON string. Both functions are also given the file's folder. */
  private static <T> void asText(
      SimpleModule module,
      Class<T> type,
      BiFunction<String, Path, T> parse,
      BiFunction<T, Path, Object> print) {
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return parse.apply(context.readValue(in, String.class), folderOf(context));
          }
        });
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator out, SerializerProvider context)
              throws IOException {
            out.writeString(print.apply(value, folderOf(context)).toString());
          }
        });
  }

  /** A path that shares no folder with the file would not move with it. */
  private static Path relative(Path path, Path folder) {
    Path whole = path.toAbsolutePath().normalize();
    boolean shares =
        whole.getNameCount() > 0
            && folder.getNameCount() > 0
            && whole.getName(0).equals(folder.getName(0));
    return shares ? folder.relativize(whole) : whole;
  }

  private static Path folderOf(DatabindContext context) {
    return (Path) context.getAttribute(FOLDER);
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
  }
}
