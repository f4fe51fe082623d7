package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.shared.Packing;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;

/** The unsaved records whose probes are under way, for holders that need more than a signature. */
final class OpenDrafts {
  private record Open(LoggedRule rule, TokenSet tokens, Frontier frontier) {}

  /**
   * What a holder gets for a ticket.
   *
   * @param longer the signatures from step 1 on, if it asked for them
   */
  record Details(Draft draft, List<Query> longer) {}

  private final Map<Long, Open> byTicket = new ConcurrentHashMap<>();

  /** Returns the ticket, which the caller must {@link #close}. */
  long open(LoggedRule rule, TokenSet tokens, Frontier frontier) {
    long ticket = Nonce.next();
    byTicket.put(ticket, new Open(rule, tokens, frontier));
    return ticket;
  }

  void close(long ticket) {
    byTicket.remove(ticket);
  }

  static Query sign(LoggedRule rule, TokenSet tokens, int step) {
    SignatureList signature = new SignatureList();
    rule.plan().signer(rule.order()).sign(tokens, step, signature);
    return Query.of(rule.plan().settings().threshold(), signature, 0);
  }

  static Details fetch(BriefCalls calls, String asker, long ticket, boolean withLonger)
      throws InterruptedException {
    ByteWriter request =
        LookupRoutes.writer().flag(false).fixed(ticket, Long.BYTES).flag(withLonger);
    ByteReader in = new ByteReader(calls.call(asker, LookupRoutes.VERIFY, request.toBytes()));
    return new Details(Draft.read(in), in.list(() -> Query.read(in)));
  }

  byte[] answer(ByteReader request) {
    long ticket = request.fixed(Long.BYTES);
    Open open = opened(ticket);
    List<Query> longer =
        IntStream.range(1, request.flag() ? LengthRule.STEPS : 1)
            .mapToObj(step -> sign(open.rule(), open.tokens(), step))
            .toList();
    ByteWriter out = Draft.of(open.tokens(), ticket).write(new ByteWriter());
    return out.list(longer, it -> it.write(out)).toBytes();
  }

  static Frontier fetchFrontier(BriefCalls calls, String asker, long ticket)
      throws InterruptedException {
    byte[] request = LookupRoutes.writer().fixed(ticket, Long.BYTES).toBytes();
    return Frontier.read(Packing.unpack(true, calls.call(asker, LookupRoutes.FRONTIER, request)));
  }

  byte[] frontier(ByteReader request) {
    Frontier frontier = opened(request.fixed(Long.BYTES)).frontier();
    return Packing.pack(true, frontier.write(new ByteWriter()));
  }

  private Open opened(long ticket) {
    Open open = byTicket.get(ticket);
    if (open == null) {
      throw new NearjoinException(ErrorCode.STATE_LOST, "The check was given up.");
    }
    return open;
  }
}
