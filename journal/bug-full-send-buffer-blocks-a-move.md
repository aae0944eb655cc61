# `rtc-node` never left a draining gateway while its send buffer was full (F7)

**Found by** an independent tester, in 6 of 7 runs. Four LiveKit clients sent above the rate limit, a recipient paused for 10 s, and their gateway drained.
Each `rtc-node` lost about 300 messages whose `publishData` had succeeded, received nothing more, and got no notice.

## Cause

The SDK never emitted `reconnecting`. Its source shows why: a reconnection waits for a lock that each pending `publishData` holds, and `publishData` waits while 2 MiB are buffered.
The gateway stopped its SACKs for good when it asked the client to move, so the buffer never shrank.

The first guess was that the association fails after 15 s without SACKs, which would be a regression of [the longer hold](bug-slow-page-counted-as-silent.md). But libwebrtc sets no limit on retransmissions,
and the pause only fills the buffer sooner. One sender of 400 messages of 10 kB shows the fault without any pause, also in 0.6.0, and one of 150 does not.

A second fault made `livekit-client` rebuild its connection in the same runs, which cost each other sender 190 to 350 messages for it, with notices. A log of each chunk showed that libwebrtc retransmits out of order after a timeout,
because it fills packets with later small chunks. That causes gap blocks. The token then kept `has_gap_blocks` until every released message had its result, so for the whole pause.

## Fix

- If the client has not moved 1 s after the request, SACKs return. That loses nothing while the recipients make progress.
- From 3 s on, each message is released 300 ms after its arrival, and one that finds the core's queue full is refused. Both are reported. Waiting for a paused recipient would outlast the drain, and lose the whole buffer silently.
- `has_gap_blocks` ends within 2 s of the last gap block, whatever the recipients do.

## Tests

`AcknowledgementsReturnForAClientThatDoesNotMove`, `PausedRecipientDoesNotPreventAMoveAndTheLossIsReported`, `FullQueueDoesNotPreventAMove`, `SavesTheEndOfGapBlocksWhileAReleasedMessageHasNoResult` and
`test_sender_with_a_full_buffer_moves_at_a_drain` fail without the fix. In three runs of the tester's case, no recipient lacked any message.

## Cost, and what stays open

Such a client moves 2 s after the drain's start, or after up to 6.5 s beside a paused recipient. A message that is released early can be lost, with `interrupted`.

- After a crash, no gateway can free the SDK's buffer, and the SDK contacts no other (`test_sender_with_a_full_buffer_moves_within_6_s_of_a_kill`, expected to fail). Release 0.6.0 has that too.
  The same holds if the drain's timeout ends first.
- A client whose messages were held for long has backed off its retransmissions to 10 s, so its data can pause that long after a move. The tester's smaller case, with delays of 14 to 42 s and no loss, was not traced.
