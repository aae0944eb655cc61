# The HTTP library

## Problem

cpp-httplib 0.11 has a thread per connection and reads a request line of any length. Without a token, an
endless line aborted a relay, and four connections that sent a byte every 0.5 s made it "unreachable": its
timeout is per read, so a slow peer never reaches it. A WebRTC gateway also needs TLS and WebSocket.

## Options

| Option | Result |
|---|---|
| More threads and shorter timeouts | Not built. It only raises the number of connections needed, and the library has no hook before the header is complete. |
| Boost.Beast 1.74 or 1.81, both in Debian 12 | 1.81, because it comes with Boost.URL for the request target. |

## Decisions

- **Evict, do not refuse.** A plain connection limit lets 256 idle peers lock everyone out until their
  deadline. At the limit the server closes the connection that has waited longest for its peer. A request
  whose handler runs is in another count, per route, so unauthenticated `/metrics` requests cannot fill
  the queue of `/v1/` routes. They do share its threads.
- **`/healthz` runs on the event loop.** A stalled relay blocks every handler that reads its state.
- **The header is read into a bounded buffer and parsed in one call.** That tells 414 from 431, and makes the
  parser a plain function for the fuzzer.
- **A refused request is drained for up to 1 s or 1 MiB.** Closing with unread input resets the connection,
  and the peer may never see the status.
- **One stream type hides TLS and erases completion handlers**, so the server, the client and the WebSocket
  session each compile once, not once per transport. No public header includes Boost.
- **The client has an event loop per request**, which costs four descriptors. The monitor therefore raises
  its descriptor limit: 600 polls may be pending at once.
- There is no compression. The old library spent 1.7 s on Brotli for a large reply.

Three tests of `unit.admin` (an endless line, 100 slow connections, `/healthz` beside a blocked handler)
fail when linked with the library of 0.2.0, after 5, 8 and 20 s. The whole program now takes 0.2 s.

Not built: TLS in the client, reloading a certificate, limits per address.
