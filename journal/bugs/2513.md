# 2513: A token in a webhook's query stayed in the trail

**Found by.** An earlier report, without a script.

**How it showed.** The trail had `https://127.0.0.1/hook?token=private` for good, even from a refused call.

**Cause.** It noted every usable address whole.

**Fix.** It notes the scheme, host, port and path.

**Cost.** The trail no longer tells apart addresses that differ only in their query. Earlier entries stay, so replace such a token. A path is still noted, since it names the receiver.

**Test.** `TrailOfEveryCallTest.theQueryOfAWebhooksAddressStaysOut`, which failed before.

Status: fixed
