package nearjoin.faults;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.LossService;

/** Writes and losses through the HTTP API. */
record HttpLosses(HttpService service) implements LossService {
  @Override
  public long create(String office, String id) throws InterruptedException {
    Target record = Target.of("offices", office, "records", id);
    return service.only(office).send("PUT", record, Map.of("text", id)).path("sequence").asLong();
  }

  @Override
  public Optional<Loss> acceptLoss(String office, String reason) throws InterruptedException {
    Target target = Target.of("members", office, "accept-loss");
    try {
      return Optional.of(loss(service.nextVoter().send("POST", target, Map.of("reason", reason))));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.BAD_INPUT) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public List<Loss> lossesOf(long run) throws InterruptedException {
    JsonNode view = service.nextVoter().get(Target.of("runs", run));
    if (!view.path("state").asText().equals("complete")) {
      throw new NearjoinException(ErrorCode.NOT_READY, "This voter lags.");
    }
    return view.required("losses").valueStream().map(HttpLosses::loss).toList();
  }

  @Override
  public void setWitnesses(int needed) throws InterruptedException {
    service.nextVoter().send("PATCH", Target.of("settings"), Map.of("witnesses", needed));
  }

  private static Loss loss(JsonNode json) {
    return new Loss(
        json.required("office").asText(),
        json.required("incarnation").asInt(),
        json.required("surviving_sequence").asLong(),
        json.required("logged_sequence").asLong());
  }
}
