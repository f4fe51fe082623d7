package nearjoin.config.enrolment;

/** An office's PKCS #10 requests for the keys of its node and of its API, as PEM. */
public record EnrolmentRequest(String node, String https) {}
