# What the lab's checker counts as a real drop

Several readings of `lab/check` failed correct runs. Each correction had to keep failing the wrong ones.

## A relay's own drops

The emulator counts what links drop, and the kernel what sockets drop. Nobody outside a relay sees it shed
video, so an honest verdict on it counted as false blame in 2 of 5 reference runs.

| Option | Outcome |
|---|---|
| Read the relay's drop counters | Rejected. The verdict is computed from them, so the check could not fail. |
| Compare the bytes into and out of the relay | Rejected. Fan-out, packing and padding are invisible in encrypted traffic. |
| Treat a relay as dropping while its CPU is saturated | Rejected. That shows the cause of a drop, not the drop. |
| **Eliminate the other hops** | Chosen. The SDK accepted a packet, nothing on its path was faulted, no link or socket there dropped anything within 1 s, and it did not arrive. |

Only audio, and video between clean links of 20 Mbps, count, because the SDK withholds other video on purpose. A
path of two relays implicates both, unless one of them also loses packets that cross no other relay. The limit:
when every home link is lossy, everything is explained, and a verdict on a shedding relay is still false blame.

## Links that carry only keepalives

The checker accepted any traffic on a faulted link, because routes leave a link that loses 5% within 3 s. It
therefore demanded a verdict on 3 lost keepalives. A minimum over 10 s would have excused the rerouted audio
link too. The rule is now one second in which the link dropped something and carried 25 datagrams.

A link of a site fault that was idle for 12 s, until a detour moved onto it, was timed from the fault and failed at
16.1 s. Each link now counts from its own first drop, and the first verdict on any of them still from the fault.

## Detours

`exclude_faulted_flows` knew a route only by its ends. The first idea was to detect a detour from the direct link
falling idle, but the four workers of a relay reroute independently, and the emulator counts their sum. Excluding
every link of both relays would have hidden real damage to unrelated flows. So a flow may be on a detour only from a
`link_loss` on its own route until the documented hold time after it. On one history of `loss-without-directory`, the
ratio went from 0.99886 to 0.99998.

## Calls that could not be read

A call without a final record counted as having lost every change, so an overloaded run looked like a broken P1.
It now makes the check `not_exercised`, which does not pass either.

## Speed

A synthetic history of 200,000 participants without media (291 MB of events) is checked in 2.7 s on 8 cores, so
nothing was optimized.
