package nearjoin.common.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import nearjoin.common.json.Json;

/** The ways in which {@link Fuzz} spoils an input. */
enum Mangling {
  /** As a disk would: bytes change in place, or the end moves. */
  OVERWRITE {
    @Override
    byte[] apply(byte[] valid, Random random) {
      int length = random.nextInt(4) == 0 ? 1 + random.nextInt(valid.length + 8) : valid.length;
      byte[] bytes = Arrays.copyOf(valid, length);
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        int at = random.nextInt(length);
        if (random.nextBoolean()) {
          bytes[at] = (byte) random.nextInt();
        } else {
          Arrays.fill(bytes, at, Math.min(length, at + random.nextInt(10)), (byte) -1);
        }
      }
      return bytes;
    }
  },

  /** As a faulty writer would: a byte gives way to a number at some limit, and the rest fits. */
  SPLICE {
    @Override
    byte[] apply(byte[] valid, Random random) {
      int at = random.nextInt(valid.length);
      long limit = 1L << (random.nextBoolean() ? 31 : random.nextInt(Long.SIZE));
      return new ByteWriter()
          .raw(Arrays.copyOf(valid, at))
          .number(Math.max(0, limit - random.nextInt(3)))
          .raw(Arrays.copyOfRange(valid, at + 1, valid.length))
          .toBytes();
    }
  },

  /** As an editor would: a value is missing, or of another type or size. */
  RESHAPE_JSON {
    @Override
    byte[] apply(byte[] valid, Random random) throws IOException {
      JsonNode odd = pick(Json.MAPPER.readTree(ODD_VALUES).valueStream().toList(), random);
      return Json.bytes(withOneValue(Json.MAPPER.readTree(valid), odd, random));
    }
  };

  private static final String ODD_VALUES =
      "[null, true, 0, -1, 2147483647, 9223372036854775807, 1e400, \"\", \"\\u0000\", [], [null], {}]";

  abstract byte[] apply(byte[] valid, Random random) throws IOException;

  private static JsonNode withOneValue(JsonNode node, JsonNode odd, Random random) {
    if (node.isEmpty() || random.nextInt(8) == 0) {
      return odd;
    }
    if (node instanceof ArrayNode array) {
      int at = random.nextInt(array.size());
      array.set(at, withOneValue(array.get(at), odd, random));
    } else if (node instanceof ObjectNode object) {
      Map.Entry<String, JsonNode> field = pick(List.copyOf(object.properties()), random);
      if (random.nextInt(8) == 0) {
        object.remove(field.getKey());
      } else {
        field.setValue(withOneValue(field.getValue(), odd, random));
      }
    }
    return node;
  }

  private static <T> T pick(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
