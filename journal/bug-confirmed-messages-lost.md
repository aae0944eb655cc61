# Confirmed messages were lost (V1 to V9, review bugs 2 to 4)

Independent testers found V1 to V9 on release 0.6.0, and a design review the other three by reading. After one drain, up to 46 of 60 reliable messages were confirmed for a recipient
that never got them. The backend's messages and texts were lost on slow links, a burst closed the receiver's WebSocket, and a LiveKit sender lost 178 of 500 messages in a drain.

## Causes

| Row | Cause |
|---|---|
| V1 | A resumed sender's new window made the receiver forget what its browser had not confirmed. And any id below the highest counted as a repetition, also one that the sender had given up. |
| V2 | The page ignored its old gateway during a handover that was then reverted. The move's state machine now passes those messages on. |
| V3, V5 | The gateway confirmed the backend's messages, and a LiveKit client's texts, when it queued them. `SendData` only logged a failure, and HAProxy repeated a POST. |
| V4 | A repetition went to the new gateway's roster. |
| V6 | The core confirmed a message when it was polled, even without a listener. Python's queue dropped any event. |
| V7 | A LiveKit sender was acknowledged after 300 ms without a result. One such release let the next messages in, and so up to 1 MiB. A leave abandoned the rest. The SDP's limit lacked the envelope. |
| V8 | Each sender had a window, and their sum had none. |
| V9 | The page sent three times the gateway's limit. |

`DataPropertyTest` was written first. It moves, stalls and filters three endpoints, and 22 of its 32 cases lost confirmed messages.

## "I had this" or "this never came"

| Option | Why not, or why |
|---|---|
| Each message names its predecessor | A LiveKit sender cannot keep that chain across gateways. |
| The endpoint keeps the set of its ids | A LiveKit client keeps only the highest. |
| The sender sends nothing after a gap until its endpoint knows of it | It needs results per recipient, and an answer that clients of 0.6.0 do not give. |
| **Each fragment names the highest id that was given up** | One number per sender. The receiver refuses repetitions up to it, in a field that senders of 0.6.0 already read. |

The number is in the receiver's record, which precedes the next message on the WebSocket. The page also keeps it and returns it with its confirmations, because it takes no record during a handover.
At first a LiveKit client had it only in its token, which can be lost while the next message arrives. It now also gets the number in an empty packet before that message, under a sid of its own,
and returns it in its `SyncState` (found by reading; `NextGatewayRefusesAMessageOfAGapWhoseTokenWasLost`). The SDK remembers it for 30 s.
The price of one number is that a message before a gap can be unconfirmed although it arrived.

A repetition names the highest member id at its first send. The page keeps that per message, and a LiveKit client's token for the last eight joins.

## One window per endpoint

`DataInbox` hands an endpoint at most 96 KiB that it has not confirmed, from all senders in turn, the backend included. That replaced the LiveKit bridge's own eviction and its limit for the backend.
At first a sender's leave freed its part of the window, although its messages were still in the WebSocket's queue. An independent tester closed a slow page that way, with senders that kept joining and leaving.
They now count until the endpoint confirms them (`UnconfirmedMessagesOfADepartedSenderStillFillTheWindow`).
A sender's turn can take longer than 15 s, so acknowledgements carry the endpoint's count of confirmations, which restarts that timeout.

The backend's message gets a local id that increases with the epoch, so a page of 0.6.0 confirms it like any other. Its random id lets a newer page drop the copy of a second gateway.
LiveKit's SDKs drop repetitions by `participant_sid` and `sequence`, and list both in their `SyncState`. So texts, hidden senders and each backend message get a sid of their own.
A client remembers each for 30 s, and the parser's memory limit allows about 3,000, so only 60 backend messages per second get one.

Texts keep their transport in peer data. Pages and gateways of 0.6.0 read only that, so moving them would have added a path instead of removing one. Between pages it was already confirmed by the endpoint.
For a LiveKit client, texts now share the queue and the confirmation of data.

## LiveKit senders

Never acknowledging early would let one crashed member stall each broadcast for 15 s. A message is now released only when every recipient that lacks it has been silent for 2 s, and a silent recipient stays so until it answers.
Before the release, the client has to acknowledge a packet with a counter, which its `SyncState` returns. So the next gateway reports `interrupted` even if the token was lost (review bug 2).
A drain waits up to 3 s for messages that the client can no longer repeat, and a leave up to 15 s.
Ids that would go back start a new range (bug 3), and an invalid or oversized packet is reported (bug 4).

## Tests

`data_property_test.cc`, `data_test.cc`, `livekit_data_test.cc`, `web/test/data_messages.test.ts`, `test_python_events.py`, and `tests/e2e/test_data_messages.py`. The last runs two pages, `rtc-node`, the SDK and the backend
through drains, kills, stalls, a reverted handover and slow receivers. The property test passes 800 of 800 cases. One run with a page, gateways and relays of 0.6.0, whose gateways were upgraded under load, lost and repeated nothing.

## Cost

- A recipient that falls silent stalls a LiveKit sender once for 2 s instead of 0.3 s.
- Measured with `measure_livekit.py` on an overloaded machine, two alternating runs each: 2,000 messages of 10 bytes from `rtc-node` take 3.4 to 4.7 s, against 2.9 to 3.2 s in 0.6.0, and 300 kB at 5% loss
  1.15 s against 0.63 s. Neither was traced. Messages of 15 kB, broadcasts and 1 MB take as long as before.
- An endpoint gets at most 96 KiB per round trip. A page sends about 600 kB per second after a burst of 1.2 MB; the first version had no burst, and took 2 s for 1 MiB.
- `SendData` fails if any recipient lacks the message, also one that has crashed and is still listed.
- A Python client keeps a left sender's queued reliable messages.
