# Video needed 4 to 5 s after heavy loss (K24)

**Known** from [earlier](bug-open-recovery-and-rate-limits.md). All figures are simulated, after 8 s of 40% loss.

**Cause.** Loss of over 25% never counts as random, so the limit fell to 300 kbps. Afterwards a loss test and the interval between searches had to pass, and the search began at 360 kbps.
A search during the loss had also erased the memory of what the link used to carry.

**Fix.** Once heavy loss that a lower rate did not reduce has been absent for 200 ms, a search starts at the remembered rate. Restoring the limit without a probe would overload a real policer.

| First probe | All video complete after |
|---|---|
| 1.2 times the limit | 2.5 to 2.8 s |
| Two thirds of the remembered rate | 2.0 to 2.3 s |
| The remembered rate (chosen) | 1.75 to 2.1 s; 2 of 20 seeds need over 2 s |

**Test.** `DownlinkRecoveryTest.VideoIsCompleteTwoSecondsAfterHeavyLoss`, which was an expected failure.

**Cost.** A link whose capacity fell during the loss gets one probe at its old rate.
