# One link layer for every hop

## Problem

Five kinds of hop need encryption, liveness and loss counters: client to relay, relay to relay,
client to client, client to directory and replica to replica. The starting design also had the SDK
segment large payloads, and gave each part its own keepalive.

## Decision

One sans-I/O transport, `link::Endpoint`, carries unreliable typed records on all of them.

| Question | Options | Choice and reason |
|---|---|---|
| Handshake | DTLS with key export; Noise | Noise NNpsk0, and NK towards the directory. Two messages, no certificates, no allocation after the handshake, and a forged request is rejected before any X25519. `tests/interop` checks both patterns and the transport against python3-dissononce. |
| Cipher | AES-128-GCM; AES-256-GCM | AES-256, because it is what Noise specifies. All AES work is about 10% of relay CPU, so the shorter key could save about 2% (estimated, not built). |
| Large payloads | The SDK segments; each hop fragments | Each hop. A sender cannot know the MTU of eleven receivers' links, and the same fragment frame fills GSO trains (`batching.md`). |
| Counter on the wire | 32 bits; 24 bits | 24. A busy link wraps it within minutes, so the wraparound code runs all the time. |
| One-way failure | Time out on missing acknowledgements; each end times its own silence and sets a flag | The flag. An acknowledgement timeout must include the round trip, which is 340 ms in the worst case. The flag takes 150 ms plus the trip of the flag itself. |
| MTU probes | In the data counter space; in their own | Their own. A probe that is too large would otherwise count as loss and get a clean link blamed. |

## Wrong guesses

- **Loss as expected minus received.** It rises for a moment with every reordered datagram, which is
  right for "stop cutting records" and wrong for blame. `lost_count` now settles after 500 ms.
- **A probe made a session active for 1.5 s.** With control records counted as media too, one join
  caused 1,000 to 3,000 datagrams, and 5,000 clients never finished joining on 8 cores. A probe now
  repeats only until it is answered: about 110 datagrams per join.
- **Status to every attachment at each isolation change**, and an advertisement at each link change.
  Both turned lateness into more load, and 100 relays with 20,000 idle clients collapsed. Both are now
  bounded (`docs/protocol.md`).
- **Isolation waited for the most distant idle link.** The simulator found gaps of 1,065 to 1,337 ms at
  a 340 ms round trip.
- **A relay's own backlog looked like uplink congestion.** With a relay at 0.98 cores, 600 of 1,000
  clients started to pace and ask for keyframes, which deepened the overload. Feedback now has a backlog
  flag.
- **A drain waited for every attachment to close.** Clients keep a session to a draining relay, so every
  drain took its full 10 s. It now ends with the last media, in about 2 s.
