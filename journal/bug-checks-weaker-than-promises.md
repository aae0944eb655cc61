# The simulator's checks were weaker than P2, P5 and C5

- **Found by** the test audit of 0.4.0, rows 3.3, 3.4, 3.5 and 3.7.
- **What was exempt.** P5 for video on links under 20 Mbps or with loss; P2 without a directory majority, on links with any loss,
  and in every seed with one period of network noise; C5 after the relays' return.
- **Fix.** The seeds now check these. Scenario files keep the definitions of their format, so `Expectation::has_format_exemptions`
  selects between the two. Video stays exempt from 1 s before until 1 s after a sender reports a withheld track.
- **What the checks found** in seeds 1 to 2,000. Seed 571: a gap of 1,413 ms in a video that its sender withheld at 5% random loss,
  before any relay failed; that is the exemption above. Seed 1338: 1.039 times a 2 Mbps uplink in the 2 s around the relays' return.
- **Tests.** `MeasuresMemberThatReachesOnlyAnUpdatedMember`, `MeasuresGapThatNeverEndsAndSkipsSlowVideo`, `sim.batch`.

## Rows 2.1, 3.1 and 3.9

| Row | Now | What it found |
|---|---|---|
| 2.1 | `disturbance` seeds check C5's peak, and that no audio is lost from 2 s after the end. Video still has 6 s. | Nothing in 348 seeds |
| 3.1 | The seeds judge every kind of verdict. One that is no `loss` needs a drop, a network fault or a stopped end on that hop. | Of 2,500 seeds, 1240346 (`congestion` on a downlink without drops) and 1240620 (`slow` behind a shared bottleneck). Both are open, with no fix tried. |
| 3.9 | A batch fails if a check measured nothing in half of its seeds. | `disturbance` seeds make no request, so their P2 check could not fail. It is removed. |
