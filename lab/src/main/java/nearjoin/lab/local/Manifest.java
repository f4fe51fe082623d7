package nearjoin.lab.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Timing;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Link;
import org.jspecify.annotations.Nullable;

/**
 * How a local cluster's nodes are started.
 *
 * @param link what offices that join later get
 * @param javaOptions go to every node's JVM, after the launcher's own
 * @param hubLink what hubs that join later get, if not the same as offices
 * @param namespaces whether each node runs in the network namespace of its name
 */
record Manifest(
    Ports ports,
    @Nullable Link link,
    Timing timeouts,
    List<String> javaOptions,
    List<LocalNode> nodes,
    @Nullable Link hubLink,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean namespaces) {

  LocalNode node(String office) {
    return nodes.stream()
        .filter(node -> node.office().equals(office))
        .findFirst()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.NOT_FOUND, "The cluster has no office named " + office + "."));
  }

  BootstrapConfig.Member member(LocalNode node) {
    String scheme = node.isOnLoopback() ? "http://" : "https://";
    return new BootstrapConfig.Member(
        node.office(),
        new Address(node.host(), ports.peer(node.place())),
        URI.create(scheme + node.host() + ":" + ports.api(node.place())),
        node.voter(),
        node.ownerFit(),
        node.hub(),
        node.site());
  }

  Manifest withNodes(List<LocalNode> replacement) {
    return new Manifest(ports, link, timeouts, javaOptions, replacement, hubLink, namespaces);
  }
}
