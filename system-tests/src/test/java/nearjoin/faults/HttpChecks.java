package nearjoin.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.client.Target;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.CheckService;
import nearjoin.history.Edit;

/** Checks unsaved records through the HTTP API. */
record HttpChecks(HttpService service) implements CheckService {
  @Override
  public CheckService.Answer check(String office, Edit unsaved) throws InterruptedException {
    byte[] line = (unsaved.json() + "\n").getBytes(UTF_8);
    JsonNode result = service.send(office, "POST", Target.of("offices", office, "checks"), line);
    JsonNode answer = result.required("answers").required(0);
    boolean compared = answer.required("compared").asBoolean();
    boolean cut = answer.required("cut").asBoolean();
    Set<List<String>> missing =
        answer
            .required("missing")
            .valueStream()
            .map(it -> List.of(it.path("rule").asText(""), it.path("office").asText("")))
            .collect(Collectors.toSet());
    assertThat(answer.required("whole").asBoolean())
        .as("whether %s is whole", answer)
        .isEqualTo(compared && !cut && missing.isEmpty());
    long run = result.required("run").asLong();
    boolean complete = result.required("state").asText().equals("complete");
    return new CheckService.Answer(
        run,
        complete ? Optional.empty() : cutoffsOf(run),
        result
            .path("behind")
            .valueStream()
            .filter(_ -> !complete)
            .collect(
                Collectors.toMap(
                    it -> it.path("office").asText(), it -> it.path("cutoff").asLong())),
        answer.required("partners").valueStream().map(HttpChecks::partner).toList(),
        compared,
        cut,
        missing);
  }

  /** A run that fails forgets them. */
  private Optional<Map<String, Long>> cutoffsOf(long run) throws InterruptedException {
    try {
      return Optional.of(HttpService.cutoffs(service.nextVoter().get(Target.of("runs", run))))
          .filter(it -> !it.isEmpty());
    } catch (NearjoinException unknown) {
      return Optional.empty();
    }
  }

  private static CheckService.Partner partner(JsonNode partner) {
    return new CheckService.Partner(
        partner.path("rule").asText(""),
        partner.required("office").asText(),
        partner.required("id").asText(),
        partner.required("overlap").asInt(),
        partner.required("union").asInt());
  }
}
