package nearjoin.join.signatures.standby;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.CopyStatus;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Epochs;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * A hub's copies under one rule: those that it keeps, and those that it sends. One thread at a time
 * may change which they are, and any may ask about them.
 */
public final class CopyService {
  public static final String ADD_A_HUB = "Add a hub with room for it to this site.";

  /** A cell of which this node is the head. */
  private record Headed(Plan plan, Commits commits, Map<String, Sender> senders) {}

  private final SignatureContext node;
  private final ComputePool cores;
  private final CopyRoom room;
  private final Map<Integer, Copy> copies = new ConcurrentHashMap<>();
  private final Map<Integer, Headed> headed = new ConcurrentSkipListMap<>();

  /** The orders for cells of which it is to be the head. They may come before the assignment. */
  private final Map<Integer, CopyOrders.Cell> ordered = new ConcurrentHashMap<>();

  /** The cells for which it has stood by since it last headed them. */
  private final Set<Integer> stoodBy = ConcurrentHashMap.newKeySet();

  public CopyService(SignatureContext node, ComputePool cores, CopyRoom room) {
    this.node = node;
    this.cores = cores;
    this.room = room;
    node.transport().serve(SignatureRoutes.OFFER, (_, message) -> consider(Offer.decode(message)));
    node.transport().serve(SignatureRoutes.PIECE, (_, message) -> add(Piece.decode(message)));
  }

  /** The cell's folder is the caller's from now on, who is to tell of its commits. */
  public Commits head(int cell, Plan plan) {
    closeCopy(cell);
    if (stoodBy.remove(cell)) {
      room.notePromotion();
    }
    Headed head = new Headed(plan, new Commits(), new ConcurrentSkipListMap<>());
    headed.put(cell, head);
    room.heads.add(head.commits());
    Optional.ofNullable(ordered.get(cell)).ifPresent(orders -> send(cell, orders));
    return head.commits();
  }

  /** For a cell of which the orders make this node the head. */
  public void send(int cell, CopyOrders.Cell orders) {
    ordered.put(cell, orders);
    Headed head = headed.get(cell);
    if (head == null) {
      return;
    }
    Map<String, Long> tickets = orders.paused() ? Map.of() : orders.standbys();
    for (Sender sender : head.senders().values()) {
      sender.target.allowance().follow(orders.limit());
      Long ticket = tickets.get(sender.target.standby());
      if (ticket == null || (ticket != 0 && ticket != sender.target.ticket())) {
        head.senders().remove(sender.target.standby());
        sender.close();
      }
    }
    tickets.forEach(
        (standby, ticket) -> {
          if (ticket != 0 && !head.senders().containsKey(standby)) {
            head.senders()
                .put(
                    standby,
                    new Sender(
                        new Transfer.Target(
                            node,
                            cores,
                            head.plan(),
                            standby,
                            orders.remote().contains(standby),
                            ticket,
                            new Allowance(orders.limit()),
                            () -> ordered.getOrDefault(cell, orders).standbys().size()),
                        head.commits()));
          }
        });
  }

  /** Nothing else may use the folder until {@link #stop} or {@link #head}. */
  public void standBy(int cell, Plan plan, long epoch, ManifestFolder folder) {
    Copy copy = copies.get(cell);
    if (copy == null || copy.epoch != epoch) {
      stop(cell);
      copy = new Copy(node.disk(), folder, room, plan, epoch);
      stoodBy.add(cell);
      copies.put(cell, copy);
      room.add(copy);
    }
  }

  /** It neither sends nor receives the cell any more. */
  public void stop(int cell) {
    closeCopy(cell);
    ordered.remove(cell);
    Headed head = headed.remove(cell);
    if (head != null) {
      head.senders().values().forEach(Sender::close);
      room.heads.remove(head.commits());
    }
  }

  public CopyReport report(CopyOrders orders, Epochs epochs) {
    return new CopyReport(
        room.bytes(),
        IntStream.range(0, orders.cells().size())
            .mapToObj(cell -> report(cell, epochs.highest(orders.planDigest(), cell)))
            .toList());
  }

  public CopyStatus status() {
    return new CopyStatus(
        (int) copies.values().stream().filter(it -> it.commit().isPresent()).count(),
        copies.values().stream().mapToLong(Copy::diskBytes).sum(),
        headed.entrySet().stream()
            .flatMap(it -> whyUncopied(it.getKey(), it.getValue()).stream())
            .toList(),
        false);
  }

  public static String warning(int cell, String why) {
    return "Its cell %d has no current copy, so the loss of this hub may cost a resend. %s"
        .formatted(cell, why);
  }

  /** It is 0 unless this node stands by for the cell. */
  public long ticketOf(int cell) {
    return Optional.ofNullable(copies.get(cell)).map(it -> it.ticket).orElse(0L);
  }

  /** Whether the copy with this ticket has been whole, and is sent each later commit. */
  public boolean isFollowed(int cell, String standby, long ticket) {
    return senderTo(standby, cell)
        .filter(it -> it.isFollowed() && it.target.ticket() == ticket)
        .isPresent();
  }

  /** Whether the last try to send a commit there has failed. */
  public boolean hasFallenBehind(int cell, String standby) {
    return senderTo(standby, cell).filter(it -> !it.failure().isEmpty()).isPresent();
  }

  /** For a standby whose copy is not current. */
  public String whyBehind(int cell, String standby) {
    return standby
        + senderTo(standby, cell)
            .filter(it -> !it.isFollowed())
            .map(it -> it.failure().isEmpty() ? " is receiving it." : ": " + it.failure())
            .orElse(" has lost it, lacks room or is behind. The next run goes on with it.");
  }

  private CopyReport.Cell report(int cell, long highestEpoch) {
    Copy copy = copies.get(cell);
    return copy != null
        ? new CopyReport.Cell(highestEpoch, copy.ticket, copy.isFull(), copy.commit())
        : new CopyReport.Cell(
            highestEpoch,
            0,
            false,
            Optional.ofNullable(headed.get(cell)).flatMap(it -> it.commits().summary()));
  }

  private Optional<String> whyUncopied(int cell, Headed head) {
    CopyOrders.Cell orders = ordered.get(cell);
    if (orders == null || head.senders().values().stream().anyMatch(Sender::isFollowed)) {
      return Optional.empty();
    }
    String why;
    if (orders.standbys().isEmpty()) {
      why = ADD_A_HUB;
    } else if (head.senders().isEmpty()) {
      why = "The next run goes on with it.";
    } else {
      why =
          head.senders().keySet().stream()
              .map(standby -> whyBehind(cell, standby))
              .collect(Collectors.joining(" "));
    }
    return Optional.of(warning(cell, why));
  }

  private Optional<Sender> senderTo(String standby, int cell) {
    return Optional.ofNullable(headed.get(cell)).map(it -> it.senders().get(standby));
  }

  private byte[] consider(Offer offer) throws InterruptedException {
    Copy copy = copyWith(offer.ticket());
    return cores.compute(() -> Offer.encodeFiles(copy.consider(offer)));
  }

  private byte[] add(Piece piece) throws InterruptedException {
    Copy copy = copyWith(piece.ticket());
    cores.run(
        () -> copy.add(piece.file(), piece.position(), piece.bytes(copy.plan, copy::heldManifest)));
    return new byte[0];
  }

  private Copy copyWith(long ticket) {
    return copies.values().stream()
        .filter(it -> it.ticket == ticket)
        .findAny()
        .orElseThrow(Copy::unknownTicket);
  }

  private void closeCopy(int cell) {
    Optional.ofNullable(copies.remove(cell)).ifPresent(Copy::close);
  }
}
