# A slow receiver without a relay took video from the others (B14)

## How it showed

An independent tester found it on real processes. With one member on a 300 kbps downlink and without relays, a healthy receiver got 26 to 87% of the
video.

## Cause

- The direct path's queue entered the sender's one sequence of samples, and passed for its uplink's.
- The limit that followed was below the relayed video, which left no budget for the search that would refute it.
- The direct session's queued video counted as the backlog of all.
- A twin: a receiver without a relay took a sender's slow uplink for its downlink, declined all video, and could never probe.

## Fix

While video also goes to a relay, only that path shows the uplink's queue. A direct path's loss counts unless it is over twice the relay path's, and
its backlog unless its window is closed. A search has room beside the relayed video. A receiver without a relay whose limit admits no video raises it
after 5 s, and then at growing intervals.

## Options and wrong guesses

The first fix ignored a direct path once its smoothed round trip showed a queue. That is 100 ms too late, and the script still measured 60 to 93%.

## Test

`FallbackTest.SlowDirectReceiverTakesNoVideoFromRelayedReceivers` and `RelayedVideoRecoversFromALowCapacityBesideADirectReceiver`. The tester's script
`media/bad_link_takes_video_from_others.py`, cut to 14 s, measured 100% in all three calls.

## Cost

Each retry overloads a downlink that really is slow until the video is declined again.

## A static screen prevented the retry

An independent tester saw 11 of 128 direct receivers without the camera for 15 s or more. A slide had overflowed the sender's policer, which passed for a downlink of 1.6 Mbps. The static
screen still fitted, so the limit was never raised. A limit that declines video and is half unused is now doubled once per retry.
The test is `FallbackTest.ThinVideoKeepsNoFalseDownlinkLimitOfADirectReceiver`. The camera still stops for the 5 s until that retry.
