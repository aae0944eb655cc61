# Loss was dated when its gaps settled

A gap counts as loss 0.5 to 3.5 s after it opens, or only at the next keepalive. The meter assumed one sample, and had four corrections for the other cases
([1](bug-late-settled-loss.md), [2](bug-standby-loss-dated-late.md), [3](bug-lost-keepalives-dated-late.md), [4](bug-late-datagrams-hide-loss.md)). Rows still began up to 3 s late, with too high a ratio.

| Option | Result |
|---|---|
| Feedback carries the settled counter | Not built. It needs a fallback for older peers, and a relay link's counters are the sum of several sessions, which has no such counter. |
| Keep the open gaps in order, each with its date | Chosen. Gaps settle in counter order, so the existing counts suffice. |

An inbound gap is dated when it opens. An outbound gap is dated by the samples in which its counters were sent. `GapLog` replaces the baseline, the settling counts, the pause counters and the discarding of
gaps before a pause, whose loss now counts. The gaps that end a client's pause without missing a record have the whole pause as their period, because nothing tells their time.

`BothEndsDateAnyLossToWithinOneSecond` checks count, start, end and denominator for 500 random losses of 5 to 100%, with reports up to 2 s late and reorder allowances up to 3 s.

**What failed.** Gaps that never settle, as those of a closed data session, swallowed all later loss; they are now abandoned after 8 samples with traffic. Merging the newest send times of a full log let a peer
whose reports lag date its loss out of the window; the oldest are dropped instead. Keeping the empty logs allocated broke the limit of 32 MiB (33,328 KiB).

**Cost.** The memory test rises from 31,093 to 32,230 KiB. The loss window still counts a drop in the bucket in which it settles, because route avoidance reads its newest buckets.
