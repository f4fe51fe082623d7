# 2620: A token in the path of a webhook's address stayed in the trail

**Found by.** A reader of the fix that kept the query out.

**How it showed.** After `PUT /v1/webhook` with `https://127.0.0.1/hook/private`, the trail had that whole address.

**Cause.** The entry was cut after the path, though many receivers put their token there.

**Fix.** It has only the scheme, host and port.

**Cost.** The trail cannot tell two addresses at one host apart.

**Test.** `TrailOfEveryCallTest.thePathAndQueryOfAWebhooksAddressStayOut` failed before the fix.

Status: fixed
