# A slow page counted as silent, and lost a LiveKit client's messages (the rest of V7)

**Found by** `test_messages_arrive_once_in_order_and_are_confirmed_despite_faults`, in 2 of 8 runs on a busy machine. A page lacked 2 to 30 consecutive messages of `rtc-node`, which got `interrupted`.

## Cause

A temporary log of each chunk, SACK, result and release showed the same sequence in both failures:

1. A drain moves the slow page and `rtc-node`.
2. For 2 s, the page's new gateway reports no progress. The sender's gateway takes the page for silent, and acknowledges about 40 messages that it lacks.
3. The next fault kills that gateway, before the page has read them.

"Silent" meant that no further message was confirmed. A page that has moved first gets repetitions, and its first confirmation covers all of them, because it names the highest id that it has.
So the page confirmed every 30 ms, and nothing counted. (That step is from reading, and a unit test reproduces it.)

Wrong guesses: gap blocks, the rebuild that they force, and the drain's limit of 3 s. Neither failure had a gap block or a rebuild, and the drain did not wait.

## Options

| Option | Why not, or why |
|---|---|
| Count every confirmation as progress | Done, since the sender's timeout of 15 s had the same fault. Alone, it still loses the messages of a page that stalls for 2 s. |
| Never acknowledge before the result | Each member whose network fails would stall every LiveKit sender for 15 s. |
| **Silent means that nothing at all arrives from the endpoint** | Each acknowledgement has the age of the endpoint's last message or datagram. A connected recipient then causes no early SACK, however slow it is. |

Two twins: a receiver that had refused a message kept its old start of silence, so its next message was released at once. And after a recipient was given up, each message that only reached its gateway restarted the wait.

## Tests

`AcknowledgesNothingThatAConnectedRecipientLacks`, `RecipientThatConfirmsNothingStallsTheSenderOnce`, `RecipientWhoseGatewayAnswersIsSilentIfItsEndpointIs` and `EndpointThatReadsRepetitionsIsNotGivenUp`.
The end-to-end test is unchanged. Its harness had a race, which hung some runs: two threads read `rtc-node`'s replies from one pipe, and took each other's. They now hold a lock.

Of 56 runs with the fix, 45 passed, and no check found a lost or repeated message. Two, both from before the lock, hung. The other nine ended at a load of 147 to 180, on 20 cores, and took twice the usual time.
In eight, the SDK got `queue_full` before the checks: it keeps its rate while the slow phases last twice as long, so its backlog reaches 1 MiB. In one, only 13 of the backend's 27 messages were confirmed within their 2 s.
The code without the fix was not run at that load.

## Cost

A recipient that is connected but confirms nothing, such as a Python program that reads no events, stalls a LiveKit sender once for 15 s instead of 2 s. An acknowledgement has 2 more bytes.
A recipient behind a gateway of 0.6.0 states no age, and counts as silent after 2 s without progress.

## Two tests that a review found looser

- `KeepsOneWindowPerSenderForAClientWithoutDataChannels` is back, with the same bound of 128 messages per sender. It failed: after its senders had given up, an endpoint could have 384. `DataInbox` now enforces it.
- `NextGatewayReportsAMessageThatASilentRecipientMayLack` keeps its 2 s, where 0.6.0 had 300 ms. That is still open (`KnownIssueSilentRecipientStallsTheSenderForTwoSeconds`).
  For 700 ms, a sender sees the same from a stopped recipient as from one whose downlink has that much delay. This test would need a SACK after 350 ms, and
  `AcknowledgesNothingThatASlowRecipientLacks`, which is V7, forbids one until 600 ms. So the message would have to outlast its SACK. Neither way was built:

| Where it could wait | What stands in the way |
|---|---|
| In a gap block, which the next gateway revokes | libwebrtc's source shows that a later gap block does revoke it. But the oldest chunk still times out, which leaves a window of one packet. A full-size chunk fills that, so neither new data nor the revoking chunk is sent. |
| In the refreshed token | It is part of a URL, and 15 s of 30 small messages per second would take 45 kB. |
