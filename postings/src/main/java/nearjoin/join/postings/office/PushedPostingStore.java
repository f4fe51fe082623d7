package nearjoin.join.postings.office;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Workspace;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;
import nearjoin.join.scratch.LostFile;

/**
 * The guests that an office keeps for one shard, from night to night. The owner names each state of
 * them, and knows every guest too: if the state that it expects is gone, it sends them all again. A
 * state holds each night's arrivals as they came.
 */
record PushedPostingStore(Workspace workspace, Generation generation, TokenOrder order, int shard) {
  private static final long EMPTY = 0;

  /** Brings the base run's state into this run, if it is still here. */
  boolean carryOver(long stateId) throws IOException {
    try {
      if (stateId != EMPTY) {
        write(stateId, readFromBase(stateId));
      }
      return true;
    } catch (LostFile _) {
      return false;
    }
  }

  /** Saves a new state with these encoded arrivals, and returns all its guests. */
  PushedPostings admit(long keptStateId, byte[] arrivals, long newStateId) throws IOException {
    List<byte[]> parties = keptStateId == EMPTY ? new ArrayList<>() : kept(keptStateId);
    parties.add(arrivals);
    write(newStateId, parties);
    return PushedPostings.decode(parties, order, shard);
  }

  private List<byte[]> kept(long stateId) throws IOException {
    try {
      return readFromBase(stateId);
    } catch (LostFile e) {
      throw new NearjoinException(ErrorCode.STATE_LOST, "Its guests are gone.", e);
    }
  }

  private List<byte[]> readFromBase(long stateId) throws IOException {
    try (ChunkReader file = new ChunkReader(workspace.path(generation.base(), name(stateId)))) {
      ByteReader in = file.item();
      return in.list(in::bytes);
    }
  }

  private void write(long stateId, List<byte[]> parties) throws IOException {
    try (ChunkWriter file = new ChunkWriter(workspace.create(generation, name(stateId)))) {
      ByteWriter out = file.item();
      out.list(parties, out::bytes);
      file.finish();
    }
  }

  private String name(long stateId) {
    return "guests-%d-%016x".formatted(shard, stateId);
  }
}
