package nearjoin.config.enrolment;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * All that an office needs to start its node, but for its keys.
 *
 * @param address where the other nodes will reach it
 * @param api where clients will
 * @param https null if its API is plain HTTP on loopback
 * @param founding the text of a founding file with the present voters
 * @param credentials that of the voter's own file, which has only hashes
 */
public record EnrolmentAnswer(
    String address,
    URI api,
    String node,
    @Nullable String https,
    String nodesCa,
    String httpsCa,
    String founding,
    String credentials,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hub) {}
