package nearjoin.server.api.admin;

import java.net.URI;
import java.util.Objects;
import nearjoin.cluster.log.Member;
import nearjoin.config.OfficeName;
import nearjoin.net.transport.Address;
import nearjoin.server.api.http.Request;
import org.jspecify.annotations.Nullable;

/** What an admin says of a member. What is left out stays as it is. */
record Placing(
    @Nullable String address,
    @Nullable URI api,
    @Nullable Boolean ownerFit,
    @Nullable Boolean hub,
    @Nullable String site) {

  boolean isEmpty() {
    return equals(new Placing(null, null, null, null, null));
  }

  /** A new hub is fit to own cells unless this says otherwise. An empty site stands for none. */
  Member applyTo(String name, @Nullable Member known) {
    boolean isHub = hub != null ? hub : known != null && known.hub();
    Member before = known != null ? known : new Member(name, "", "", false, isHub);
    if (address != null && api != null) {
      Address.requireSafeApi(api);
      before = before.at(Address.parse(address).toString(), api.toString());
    } else if (known == null || address != null || api != null) {
      throw Request.badInput("A new or moved member needs both 'address' and 'api'.");
    }
    return new Member(
        name,
        before.address(),
        before.api(),
        false,
        Objects.requireNonNullElse(ownerFit, before.ownerFit()),
        isHub,
        site == null ? before.site() : site.isEmpty() ? null : OfficeName.checkSite(site));
  }
}
