# A member of a call without tracks was never heard without its relays (B8)

## How it showed

An independent tester found it on real processes. Behind NATs, a member that lost its relays after 35 s without tracks, and then published, was not
heard in 30 s.

## Cause

Members refreshed their pinholes only while the call had a track, so the peers' NATs dropped the handshake.

## Fix

They also refresh them without tracks, every 25 s.

## Options and wrong guesses

Asking the peers through the directory to punch again costs nothing while idle, but fails for a member that loses the directory together with its
relays.

## Test

`FallbackTest.FirstTrackIsHeardAfterTheNatMappingTimeout`. The tester's script `media/first_track_without_relay.py` now measures 209 and 360 ms.

## Cost

One byte to each peer every 25 s: in a call of five, 16 more datagrams in 100 s beside the 97 or so to nodes. That exceeds the 100 of
`IdleClientSendsLessThanOneDatagramPerSecond`, whose check of the total is expected to fail. Rarer datagrams to the relays would weaken P2 or P5.

The check of the primary now replaces a keepalive, which lowers the total from 113 to 103. Under 100 is impossible for every call size: P2 after a NAT rebinding needs over 50
keepalives, each relay expects a check every 10 s (20 for the standbys), the directory 7 polls, and a mapping timeout of 30 s at least 3.3 per peer. That is 114 in a call of
twelve. A pinhole cannot be refreshed from the other side, since a filtering NAT drops what it has no mapping for.

## Standby checks as keepalives: dropped

An answered check of a standby cancelled a keepalive. The checks followed the primary's in turn, each a round trip early, so that a dead or distant standby delayed no keepalive.

| Datagrams in 100 s, simulated | Call of 3 | 5 | 9 | 12 |
|---|---|---|---|---|
| Checks in turn | 80 | 88 | 103 | 115 |
| Checks at their old times | 94 | 103 | 118 | 131 |

The second form also broke P2 once in a sweep of rebindings, probably because a standby's new handshake hid the new address. The first still left large calls above 100.
It lowered the usual count from which `IdleMembersSendLittleMoreAfterASiteLossAndMeetAJoiner` takes its limit, which then failed 18 of 199 seeds instead of 3. Two cases of `HomeLinkTest`
failed with it too, and were not traced. That is too much risk for a few datagrams.

`AudioOnTwoPathsHasNoGap` fails 2 of 199 seeds with and without it: a keyframe that is lost in the failover is repaired too slowly.
