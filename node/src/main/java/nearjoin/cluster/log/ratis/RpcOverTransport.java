package nearjoin.cluster.log.ratis;

import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/**
 * Plugs {@link RaftLink} into Ratis, which makes an instance from the name that {@link
 * RaftConfigKeys.Rpc} holds.
 */
public final class RpcOverTransport implements RpcType {

  static Parameters parameters(RaftLink link) {
    Parameters parameters = new Parameters();
    parameters.put(RaftLink.class.getName(), link, RaftLink.class);
    return parameters;
  }

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return parameters.getNonNull(RaftLink.class.getName(), RaftLink.class);
      }

      @Override
      public RpcType getRpcType() {
        return RpcOverTransport.this;
      }
    };
  }
}
