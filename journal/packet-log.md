# The packet log

## Problem

A relay wrote a 40-byte queue entry, a 40-byte repair entry and a reference count per packet and receiver. Those functions and their prefetches were 12% of its
time behind a veth pair. [The prototype](send-path.md) had gained 9% on loopback, and 16% behind veth.

## Design

- A log per call and thread (`CallDownlinks`), which ends with the call's last attachment. An entry has the payload, a set of up to 32 readers, and its times.
- The log has each reader's deadline, so a session is read for the first packet of a batch and for its first video packet, not for every packet.
- A flush keeps one `LogBatch`. If an acknowledgement does not report all of it as received, `cut_record` runs again and yields the `Fragment`s that the queue would have
  produced. The budget, expiry and replay then work unchanged. `RecomputedFragmentsAreTheBytesOfTheLostDatagrams` compares them with the decrypted datagrams.
- A session that is paced, suspect or behind its window moves its records to its queue. `SendQueue` therefore stays; clients, relay links and the directory need it too.
  Two cursors per paced reader were not built: few downlinks are paced, and each would hold the whole call's packets for up to 3 s.
- Payloads stay in pooled blocks. Chunks that all calls share would let one slow receiver hold a thread's whole traffic.

## Result

Measured with `bench/peer/compare_relays.py` on a busy Emerald Rapids virtual machine, two rounds each:

| Path | Speedup of the process | With the receive stack |
|---|---|---|
| veth with offload | 1.033, 1.033 | 1.02 |
| Loopback, a frame's packets 2.5 ms apart | 1.013, 1.013 | |

In three alternated pairs behind veth, against 0.5.0, it gained 1.03, 1.09 and 1.15 times. Under an audio flood the relay grew by 65 MB instead of 81.

## Wrong guesses

- **The gain is a third of the prototype's or less.** The removed functions were where the cache misses of the payloads and sessions showed. The misses stayed, and moved to
  `add_log_records` and the prefetches. The prototype also lacked failure detection, routing and telemetry.
- Starting the MTU search at the flush instead of when a record is logged seemed harmless, as it is 8 ms later. In `scenarios/relays/full-site.json` it lengthened the worst
  gap in 13 of 18 seeds. With the old timing restored, 7 of 12 seeds are within 2 ms of their old gaps. Why 8 ms matter so much was not traced.

## Transit is still rebuilt

A transit packet is copied once more per branch, behind a new header. Avoiding that needs queue entries of two parts. All copies and payload allocations together are 3.8% of
the reference workload's profile, and transit records are about an eighth of the copies, so the gain would be about 0.5% (estimated). It was not built.

## Queue storage under a flood

With calls of 16, `test_flooded_relay[audio]` grew a relay by 66 to 149 MB, against a limit of 64. Each of 256 sessions kept the ring of its longest burst. A queue now frees a
ring of over 512 entries when it is empty, and a repair buffer frees its ring when its entries time out. Four runs then grew by 25 to 57 MB.
