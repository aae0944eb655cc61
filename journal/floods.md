# Flooding one relay

## Problem

C2 covers a flooded node, and nothing tested it. `tests/e2e/test_flood.py` confines one of nine relays to one CPU and
saturates it from one thread, while one call uses that relay and another does not.

| Flood | First result | Cause |
|---|---|---|
| Garbage on all ports | A video gap of 1.01 s | Clients left only once feedback happened to pause for 150 ms |
| Forged handshakes | Passed | |
| Handshakes with one valid ticket | Memory grew by 130 MB | Each request created a pending session, and used up the limiter for everyone |
| Valid audio, 192 senders with 11 receivers each | Passed | |
| Valid video, the same | No video for 30 s, until the test gave up | The shedder kept audio and feedback alive, so no client left |
| HTTP requests and silent connections, at a relay and the monitor | Passed | |

Calls that did not use the relay lost nothing in any completed run.

## Options

| Option | Result |
|---|---|
| Eight pending sessions per ticket, checked before any cryptography | **Chosen.** |
| A socket filter on a tag in the session id | Not built. It would also drop the datagrams that cause resets after a restart, and does nothing for valid media. |
| Shed the heaviest senders first | Not built. Reading and decrypting alone saturate the relay, and a flood from many tickets has no heavy sender. |
| Move every call that is shed | Not built. Under ordinary overload, that is the failover cascade. |
| Move the calls when 85% of video is shed for 300 ms | **Chosen.** The relay sets the drain flag, which 0.1.0 clients know. Only clients with media get it, so a late machine does not make its idle clients reconnect. |

In eight garbage floods the client then moved after 0.16 to 0.40 s, with video gaps of at most 0.3 s.

## Wrong guesses

- **A flood is far above capacity.** One run on a busy machine had a gap of 2.2 s, probably because the flooder was slow and
  the relay shed less than 85%. It did not recur. Any shedding now moves the calls if invalid datagrams cause it, since those
  do not follow the calls.
- **32 batches take a few milliseconds.** With GRO they hold up to 65,000 datagrams. One round filled the whole video queue,
  and memory grew by 196 MB. A round now also ends after 8,192 datagrams.

## What remains

A relay at two or three times its capacity keeps its calls and sheds video, even if its siblings are idle. Moving them
safely needs the siblings' load. Silent TCP connections occupy a node's few HTTP threads, so its API is unavailable while they
last; calls are unaffected.
