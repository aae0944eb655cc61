# TURN on Debian's coturn

**Problem.** A browser behind a firewall that allows only port 443, or behind a proxy, reached no media port. A TURN server must not become a way into the operator's network.

| Option | Result |
|---|---|
| ICE over TCP on port 443 of the gateway | It needs a second address per gateway, and a firewall that expects TLS refuses it. |
| TURN inside the gateway | No further hop, but an authenticated protocol to write and maintain, on the media threads. |
| A static `turnserver.conf` | Every new gateway and key rotation needs a restart, which ends all allocations. |
| `listcast turn` starts coturn and keeps its SQLite database current (chosen) | coturn reads the secrets and the allowed peers from it while it runs. |

The secret is derived from the gateway key, so there is no new key to distribute or rotate, and coturn's database does not reveal that key.

coturn has no restriction by port. Its relay ports are therefore above Linux's ephemeral range, where one nftables rule selects them. That leaves 4,536 allocations per address,
so our client offers the servers to a connection only after a direct one has failed. LiveKit's SDKs always allocate, as they do with LiveKit.

LiveKit's `ReconnectResponse` replaces the client's servers and precedes the resumption, so there a valid record suffices for credentials.

## Measured

With coturn 4.6.1 and Chromium in one network namespace, with the media ports dropped:

- From the click on Join to a completed DTLS handshake: 2.39, 2.44 and 2.39 s, of which 2 s are the direct attempt.
- With `--stale-nonce=2` and credentials that had expired 3 s earlier, a refresh succeeded after the 438, and a new allocation got 401. So 10 minutes suffice for a call of any length.
- Chromium sends `turns:` through its HTTP proxy. Firefox and `@livekit/rtc-node` exchanged media over `turn:` on TCP; neither was tried with TLS or a proxy.
