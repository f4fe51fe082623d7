# Names, addresses and proxies

## A name with several addresses (3309)

Only the first was tried. With a dead IPv4 address and a live IPv6 one, commands failed while curl worked, and the leader called an office down.

Nodes dial for themselves, so `Dialler` races the addresses, 250 ms apart. Commands and the webhook use the JDK's two HTTP clients, which take the first address and have no hook for another.

| Option | Why not |
|---|---|
| Put the address in the URL | `Host` is a restricted header, so a virtual host would be missed. The JDK would also accept a certificate for the bare address |
| Apache HttpClient or OkHttp | They try each address. But the watch on silent nodes rests on the JDK's publishers, and every command would start more slowly. Not tried |
| **The JDK's provider for name look-ups** | Chosen. The name stays in the URL, and only the order of its addresses changes |

`PreferredAddresses` puts first the address that last took a connection. A command probes a name with several before its first request, and after a failure. The webhook does before each message. Datagrams follow the calls' address.
It costs one more TCP handshake for such names, and the JDK's cache of look-ups, which would keep an old order.

## Underscores

The JDK's check of a certificate refuses such a name, and public authorities issue none. So HTTPS cannot work, and the refusal now says why. A webhook over plain HTTP takes them.

## A proxy's page (3312)

A page for signing in has status 200, and was reported as lost data. An answer of 2xx must now have a type that a node sends for such a call. A header that marks a node's answers would also catch a proxy's JSON, but 0.6.0 sends none.

## A path in the URL (3313)

It was dropped, so the secret went to whatever served `/v1/` on that host. It is refused. To use it would mend the commands, but not the review page, whose links are absolute.

## JSON Lines in generated clients (3311)

The Python client encodes any body whose type has `json` in it as one value, and refuses answers of a type that it does not know.
So the document gives these bodies as text, and these answers as files, with a line's schema under `x-itemSchema`.
Pairs and exports stay text, as CSV is their default. In Python, their JSON Lines need the method that ends in `_without_preload_content`.
