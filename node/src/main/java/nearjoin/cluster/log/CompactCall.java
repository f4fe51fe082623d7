package nearjoin.cluster.log;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * A {@link Call} that also has a binary form, because every office gets it in every run. The first
 * byte tells the two forms apart, and an answer has the form of its question.
 */
public record CompactCall<Q, A>(Call<Q, A> json, Layout<Q> question, Layout<A> answer) {
  /** Follows that of {@link ControlCodec}. A changed layout needs the next one. */
  private static final int VERSION = 2;

  /** A message's binary form. */
  public record Layout<T>(BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
    public byte[] encode(T value) {
      ByteWriter out = new ByteWriter().oneByte(VERSION);
      writer.accept(value, out);
      return out.toBytes();
    }

    public T decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      if (in.oneByte() != VERSION) {
        throw ByteReader.malformed("a control message that is not binary");
      }
      T value = reader.apply(in);
      if (in.remaining() > 0) {
        throw ByteReader.malformed("bytes after the end of a control message");
      }
      return value;
    }
  }

  public Route route() {
    return json.route();
  }

  /** The question may be put twice, so it must be safe to repeat. */
  public A ask(Transport transport, String peer, Q asked, int clusterVersion, Duration patience)
      throws InterruptedException {
    if (clusterVersion >= Release.THIRD_VERSION) {
      try {
        return answer.decode(transport.call(peer, route(), question.encode(asked), patience));
      } catch (NearjoinException e) {
        // A machine that has gone back to before its upgrade reads only JSON.
        if (e.code() != ErrorCode.UNSUPPORTED_VERSION) {
          throw e;
        }
      }
    }
    return json.ask(transport, peer, asked, patience);
  }

  public void serve(Transport transport, Call.Answerer<Q, A> answerer) {
    transport.serve(
        route(),
        (caller, bytes) ->
            bytes.length > 0 && bytes[0] == VERSION
                ? answer.encode(answerer.answer(caller, question.decode(bytes)))
                : json.handle(caller, bytes, answerer));
  }
}
