package nearjoin.client.sync.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import nearjoin.client.sync.jdbc.ChangeLog;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys in the messages of PostgreSQL's {@code pgoutput}, version 1. The layouts are in
 * the chapter "Logical Replication Message Formats" of its manual.
 */
final class PgOutput {
  private final List<String> keyNames;
  private final UnaryOperator<List<String>> asInRows;
  private final ChangeLog.Listener listener;

  /** By the table's oid, since partitions may order their columns differently. */
  private final Map<Integer, List<Integer>> keyPlaces = new HashMap<>();

  PgOutput(
      List<String> keyNames, UnaryOperator<List<String>> asInRows, ChangeLog.Listener listener) {
    this.keyNames = keyNames;
    this.asInRows = asInRows;
    this.listener = listener;
  }

  /** The message may be cut short. */
  void decode(byte[] bytes) {
    ByteBuffer message = ByteBuffer.wrap(bytes);
    try {
      switch (message.get()) {
        case 'R' -> relation(message);
        case 'I', 'D' -> change(message, false);
        case 'U' -> change(message, true);
        case 'T' -> listener.lost(ChangeLog.REDEFINED);
        // Begin, commit, origin and type.
        case 'B', 'C', 'O', 'Y' -> {}
        default -> listener.lost("the log has a message of an unknown kind");
      }
    } catch (BufferUnderflowException cutShort) {
      listener.lost("a changed row is too large to find its key");
    }
  }

  private void relation(ByteBuffer message) {
    int oid = message.getInt();
    // The schema, the name and the kind of replica identity.
    var _ = name(message);
    var _ = name(message);
    skip(message, 1);
    List<@Nullable String> identity = new ArrayList<>();
    for (int left = message.getShort(); left > 0; left--) {
      boolean inIdentity = (message.get() & 1) == 1;
      String name = name(message);
      identity.add(inIdentity ? name : null);
      // The type and its modifier.
      skip(message, 2 * Integer.BYTES);
    }
    keyPlaces.put(oid, keyNames.stream().map(identity::indexOf).toList());
  }

  /** An update has its old row first, unless its key is unchanged. */
  private void change(ByteBuffer message, boolean isUpdate) {
    List<Integer> places = keyPlaces.get(message.getInt());
    if (places == null || places.contains(-1)) {
      listener.lost(ChangeLog.NO_KEY);
      return;
    }
    boolean isOld = message.get() != 'N';
    String[] key = new String[places.size()];
    Optional<List<String>> first = readKey(message, places, key, isUpdate && isOld);
    if (isUpdate || isOld) {
      first.ifPresent(listener::removed);
    }
    if (!isOld) {
      first.ifPresent(listener::written);
    } else if (isUpdate) {
      skip(message, 1);
      readKey(message, places, key, false).ifPresent(listener::written);
    }
  }

  /** A long value that an update left alone is not repeated, and stays as it is in {@code key}. */
  private Optional<List<String>> readKey(
      ByteBuffer message, List<Integer> places, String[] key, boolean toTheEnd) {
    int columns = message.getShort();
    int end = toTheEnd ? columns : Math.min(columns, Collections.max(places) + 1);
    for (int place = 0; place < end; place++) {
      byte kind = message.get();
      int length = kind == 't' ? message.getInt() : 0;
      skip(message, length);
      for (int at = 0; at < key.length; at++) {
        if (places.get(at) == place && kind != 'u') {
          key[at] = UTF_8.decode(message.slice(message.position() - length, length)).toString();
        }
      }
    }
    if (Arrays.asList(key).contains(null)) {
      listener.lost(ChangeLog.NO_KEY);
      return Optional.empty();
    }
    return Optional.of(asInRows.apply(List.of(key)));
  }

  private static String name(ByteBuffer message) {
    int start = message.position();
    while (message.get() != 0) {}
    return UTF_8.decode(message.slice(start, message.position() - 1 - start)).toString();
  }

  private static void skip(ByteBuffer message, int bytes) {
    if (bytes > message.remaining()) {
      throw new BufferUnderflowException();
    }
    message.position(message.position() + bytes);
  }
}
