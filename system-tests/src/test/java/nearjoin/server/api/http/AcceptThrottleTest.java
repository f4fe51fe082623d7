package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
  @Test
  void acceptingWaitsUntilEarlierConnectionsAreCountedOrHaveFailed() throws Exception {
    AcceptThrottle throttle = new AcceptThrottle();
    List<SocketChannel> channels = new ArrayList<>();
    for (int channel = 0; channel < 66; channel++) {
      channels.add(SocketChannel.open());
      channels.getLast().close();
    }
    AtomicInteger accepted = new AtomicInteger();
    Thread acceptor =
        Thread.startVirtualThread(
            () ->
                channels.forEach(
                    channel -> {
                      throttle.onAccepting(channel);
                      accepted.incrementAndGet();
                    }));

    TestCluster.await("it waits", () -> acceptor.getState() == Thread.State.WAITING);
    assertThat(accepted).hasValue(64);
    throttle.counted(channels.get(0));
    throttle.onAcceptFailed(channels.get(1), new IOException());
    TestCluster.await("it goes on", () -> accepted.get() == 66);
  }
}
