# A relay fails in a nearly full site

## Problem

When one of six relays failed at 80% load, a video stopped until the run ended. Two other overloads missed the second of P5. All figures are simulated. The method was one
trace line per relay and 100 ms, with its utilization, load, queue delay, cutoff and offers.

| Cause | Change |
|---|---|
| The five others need 96% each, and accepted calls only up to 85%. | An offer from a relay whose video is late is *urgent*, and is accepted up to 100% if the site's mean allows. |
| A shed stream returned only below 88% utilization, so never on such a relay. | It also returns if all offered work would fit. |
| Serving by rank turns a backlog of 200 ms into a cut of up to half of the streams, even if the demand is 100%. Their keyframes then build the next backlog. | While calls are offered, the queue stays in arrival order up to 400 ms. A cut that has only removed an old backlog ends in one step. |
| Calls that had just arrived looked a tenth of their size, because their rate was a young count over 4 s. | The count is divided by the time that it covers. One estimator replaces two. |
| The dead relay looked least loaded and got offers, each of which reserved its load for 1.2 s. | An unanswered offer ends after 150 ms, and a refused call goes to another neighbor at once. |
| A distant relay at three times its capacity moved only the excess over a demand that is capped at 2, in three waves of 1.2 s. | The first wave follows the uncapped demand, prefers the members' backup, and waits for no answer. |

## Results

The longest gap of a video:

| Scenario | Before | After |
|---|---|---|
| `failure-at-80-percent` | 9.4 s or more, seed 1 | 273 to 573 ms, 19 seeds; 13 of them ran before the last step below |
| `full-site` | 1,003 and 1,317 ms | 42 to 356 ms, 10 seeds |
| `distant-overload` | 575 to 2,404 ms; 5 of 8 seeds over 1 s | 345 to 710 ms, 20 seeds |

A gap says nothing about the picture, which also needs a keyframe. In `distant-overload` the longest freeze fell from between 0.7 and 3.8 s to under 1 s in 19 of 20 seeds, and 1.5 s in one.
`all-overloaded` still delivers 59 to 61% of the video and all audio.

The first six changes were measured only together. The later steps, by the worst gap in `failure-at-80-percent`:

| Step | Seed 1 | 12 | 13 | 14 |
|---|---|---|---|---|
| All of the above, with urgent offers up to 97% from any relay above that | 900 | 794 | 800 | 800 |
| Up to 100%, and only from a relay with late video | 303 | 551 | 797 | 800 |
| A busy relay offers from 100 ms of delay instead of 200, and its first offers are already urgent | 345 | 393 | 561 | 452 |
| A relay that was overloaded takes no urgent call until it is back at 85% | 345 | 393 | 534 | 1,684 |
| A cut of an old backlog ends in one step | | | | 546 |

## Wrong guesses, and options that were not built

- **A limit of 97% looked safer than 100%.** Relays without any backlog then passed small calls around, and refused those of the one that was 250 ms behind. A relay sends longer batches as it saturates, so it carries
  a few percent more than its load predicts.
- **Urgent offers alone never settle.** With every relay overloaded, the unit test's model moved up to 140 calls in three minutes, because noise makes a saturated relay look 96% busy. Hence the rule about 85%.
- **Shedding streams in turns** would bound each gap at any load. It was not built: a turn of 400 ms is shorter than a distant sender needs for a keyframe, so it would pass the check and show no picture.

## What remains

A call moves whole. In seed 14 one relay kept six large calls at 99%, none of which fitted elsewhere, and video was 375 ms late for 1.5 s. Above its site's capacity a relay still sheds a fixed set of streams.
With three relays and 33 calls, where the two that remain need about 99% each, three seeds had gaps of 444, 504 and 1,777 ms.

Evacuation is no slower: 24 generated scenarios with a CPU cap had worst gaps of 133 to 800 ms, against 325 to 800 before.

## On real processes

The host's speed sets the utilization, so the same 1,494 participants kept the six relays 80 to 95% busy.

| Commit | Utilization before the failure | Worst gap of a video, ms |
|---|---|---|
| `9603a608`, seeds 1 to 3 | 83, 81, 80% | 479, 375, 444 |
| A build shortly before, with 1,343 participants | 62 to 64% | 192 to 215 |
| An earlier one, seed 1 | 95% | 890 |
| The same | 85% | 1,356, beginning 8 s after the failure; 3.4% of the packets were shed. It was not traced. |

An independent tester's simulated run had a gap of 3.7 s, when joins raised three remaining relays from 92 to about 97%.
