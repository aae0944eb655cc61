# Recording and checking a run

## Problem

The reference workload delivers over a million packets per second, and the metrics need each one:
exact gap reports, the worst flow, the longest gap. A checker written by someone else has to be able to
read the record.

## Options

| Option | Why not, or why |
|---|---|
| Compute the metrics inside the load generator | Whether a packet is expected depends on a leave up to 1 s later, and on faults. It also leaves nothing to check independently. |
| JSON lines for everything | About 100 bytes and a few microseconds per record (estimated), on threads that must stay within 2 ms |
| Delta or run-length coding | Several times smaller, but a reader needs a decoder, and a bug in it hides exactly the irregular records |
| **24-byte records for media, JSON lines for the rest** | One store per packet, and one `struct` format to read it. The reference workload writes 1.3 GB. |

Deliveries are recorded under the SDK's own member ID and sequence number, not under values from the
payload, so a packet credited to the wrong sender is caught by the payload check.

The checker groups records by incarnation, builds one flow at a time per thread, and feeds it to one
accumulator per expectation. Memory is the size of the history. Delays go into a histogram with 10 µs
bins, because sorting 50 million values for one percentile would dominate the check. Measured: the 46
million records of a reference run take 1.2 s on 16 cores, and 7.7 s of CPU.

## Wrong guesses

- Writing 48 KiB blocks from the generator threads was assumed to take microseconds. Page-cache writes
  stalled them for tens of milliseconds, so the files are now written by a background thread.
- Attribution first required a verdict on every faulted hop with enough packets. Handshakes toward a
  dead relay reached that count, and the checker demanded blame for a link that nobody used. Another
  rule demanded a verdict on a hop that had dropped nothing, which would have been false blame.
