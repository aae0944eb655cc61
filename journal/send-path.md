# The send path and its roofline

## Problem

Release 0.3.0 carries 0.93 times the participants per core of 0.2.0, and the goal is 1.3 times, so the relay must become
1.40 times as fast. On the reference workload it spends 3.04 ms per participant and second: 1.93 in the kernel, 0.78 in its
own code, and 0.33 on AES-GCM and copies. The proposal was to replace the queue, the reference count and the repair entry per
packet and receiver with one packet log per slot and repair state per batch. Its estimate was 1.3 times. This is the prototype
that tests the estimate before the relay is rewritten.

## Method

```sh
build/release/bin/listcast-compare-send-paths    # experiments/send_path; about 155 s on 7 cores
```

One pinned relay thread serves 199 participants in 40 calls on loopback, with GSO, GRO and the link's cipher. The call sizes
and the media are those of `scenarios/reference.json`, from the lab's generator. The hold is 8 ms, in three ticks. Each client
is a real `link::Endpoint` with its own plain socket, on one of six other threads. It sends feedback and verifies every byte,
and the program fails below 99.9% delivery. There is no second relay, routing, shedding or telemetry in any variant.

The variants alternate every 104 ms, each with a clock that stands still in between, and the first 16 ms of a slice are not
counted. The cost is the relay thread's CPU time. User time is the elapsed time outside socket calls and sleeps, and kernel time
is the rest, so preemption moves time from the second to the first.

| Variant | What it does |
|---|---|
| `queues` | Today's path: `link::Endpoint` and `Session`, with the relay's prefetching |
| `send-only` | Only encrypts and sends the batches that `log` sent, from one buffer |
| `receive-send` | Also receives and decrypts the uplink's batches. **This is the roofline of a relay.** |
| `log` | The proposal: a log per slot, freed by age; one deadline per slot; repair state per batch |
| `log-receivers` | `log`, but a due slot serves only the receivers that are due themselves |
| `log-acked` | `log`, but what all receivers have acknowledged is freed at once |
| `log-combined` | Both changes |
| `encrypt-once` | `log`, with payloads encrypted by their sender; a hop protects only headers |

The log variants speak protocol 2 and repair loss. They lack failure detection, the window, pacing and the repair budget,
which `queues` pays for, so **their gain is an upper bound**.

## Results

Measured on Zen 5, on a virtual machine that other work kept busy (load average 50 to 60 on 32 vCPUs). Times are ms per
participant and second, as medians of four rounds. The speedup is the median of the rounds' ratios, with their range.

| Variant | CPU | User | Kernel | Sends per second | Speedup |
|---|---|---|---|---|---|
| `queues` | 2.83 | 0.97 | 1.97 | 110 | 1 |
| `log` | 2.69 | 0.69 | 2.01 | 115 | 1.06 (1.05 to 1.10) |
| `log-receivers` | 2.70 | 0.71 | 2.00 | 111 | 1.07 (1.03 to 1.11) |
| `log-acked` | 2.69 | 0.67 | 2.03 | 115 | 1.08 (1.04 to 1.11) |
| `log-combined` | 2.64 | 0.67 | 1.98 | 112 | **1.09** (1.07 to 1.10) |
| `encrypt-once` | 2.59 | 0.58 | 2.06 | 115 | 1.10 (1.09 to 1.16) |
| `receive-send` | 2.44 | 0.31 | 2.13 | 116 | 1.19 (1.14 to 1.28) |
| `send-only` | 2.13 | 0.22 | 1.90 | 116 | 1.37 (1.32 to 1.44) |

Every trial delivered every packet intact. A participant received about 728 datagrams per second and sent 200.

The same command on an 8-vCPU virtual machine that ran nothing else:

| Variant | CPU | User | Kernel | Speedup |
|---|---|---|---|---|
| `queues` | 2.97 | 0.86 | 2.11 | 1 |
| `log` | 2.71 | 0.63 | 2.09 | 1.09 (1.05 to 1.13) |
| `log-receivers` | 2.71 | 0.65 | 2.06 | 1.10 (1.08 to 1.11) |
| `log-acked` | 2.68 | 0.61 | 2.07 | 1.10 (1.08 to 1.14) |
| `log-combined` | 2.69 | 0.64 | 2.06 | 1.09 (1.07 to 1.13) |
| `encrypt-once` | 2.56 | 0.49 | 2.07 | 1.14 (1.13 to 1.18) |
| `receive-send` | 2.39 | 0.31 | 2.08 | 1.23 (1.17 to 1.27) |
| `send-only` | 2.14 | 0.23 | 1.90 | 1.39 (1.32 to 1.41) |

It changes no conclusion: the log variants are equal within their ranges, and the roofline stays below 1.40.

Speedups under other conditions, on the same busy machine:

| Options | `log` | Receiver deadlines | `encrypt-once` | `receive-send` |
|---|---|---|---|---|
| `--participants 150`, two rounds | 1.10 | 1.10 | 1.15 | 1.23 |
| `--participants 280 --ticks 6`, three rounds | 1.05 | 1.05 | 1.09 | 1.18 |
| `--participants 100 --loss 5`, two rounds | 0.98 | 1.07 | 1.00 | |
| The same with `log-combined`, three rounds | 1.00 | 1.05 | 1.01 | |

A second run with 280 participants, at a load average of 108, is void: the thread lacked CPU time, and `queues` delivered 97.6%.
With 5% loss every variant delivered every packet. With a deliberate error in the recomputation of lost fragments, `log`
delivered 92% and 19 invalid packets, and the program failed, as it should.

| Profile, 151 participants | Kernel | Own code | AES-GCM | C library, mostly copies |
|---|---|---|---|---|
| `queues` | 74% | 16% | 7% | 3% |
| `log` | 78% | 9% | 8% | 4% |

In `log`, acknowledgements take 0.2% and writing records 1.4%. About 40% of its own code is the receive path.

## Decision

**`log-combined` wins**: the log and repair state per batch, with a deadline per receiver. It needs no new protocol, keeps its
gain under loss, and costs 8% more than the roofline. Freeing on acknowledgement is within the noise by itself. It is worth
having because a log then holds one round trip and one feedback interval of media, instead of 500 ms.

`encrypt-once` gains about 4% over `log`. That does not pay for a new protocol version and key distribution in calls. A relay
would also acknowledge and forward a corrupted payload, so no hop would repair it or be blamed for it. Adopt it only in order to
hide media from relays.

## Prediction

Extrapolated to the reference workload, by subtracting each median saving, scaled by 809 / 728 datagrams, from 3.04 ms:

| Send path | ms | Participants per core on Zen 5 | Against 0.3.0 | Against 0.2.0 |
|---|---|---|---|---|
| Today | 3.04 | 327 | 1 | 0.93 |
| `log-combined` | 2.80 | 357 | 1.09 | 1.01 |
| With `encrypt-once` too | 2.67 | 375 | 1.14 | 1.06 |
| A link layer at the roofline, with today's routing and telemetry | 2.54 | 394 | 1.20 | 1.11 |
| No own code at all | 2.26 | 442 | 1.35 | 1.26 |

**No send path reaches 1.40 times with these batches and this kernel interface.** The rest would have to come from fewer
sends. At 6.2 µs per send, a 9 ms hold saves 3% (computed), and leaves 1 ms of the delay limit.

## Wrong guesses

- The estimate was 1.3 times, and the prototype gives 1.09. The estimate took 0.50 ms from the own code; the send path's
  bookkeeping is about 0.25 ms. Decryption, reassembly, parsing and feedback remain, and so do routing and telemetry.
- It also took 0.18 ms from the kernel, for fewer sends. One deadline per slot makes **more** sends: 115 instead of 110, because a
  member's own packets start the deadline for what it receives. With 5% loss it makes 174 instead of 132, because each repair
  flushes the whole slot, and that cancels the gain.
- Encrypting once was estimated at 8%. All of AES-GCM is 8%, and for 60 bytes of headers a datagram still pays for the key's
  cache misses, the call, and gathering them. The payloads' tags add about 1.5% of datagrams.
- Alternating whole trials of 3 s gave `log` a speedup of 0.84, and the roofline 0.97. The machine's speed changes faster
  than that, as [cache-misses.md](cache-misses.md) had found.

## Steps for the relay

Each step can be merged by itself. The prototype's class is in parentheses.

1. Move the cutting of records out of `Packetizer::add_fragment` into a cursor that touches no bytes (`LayoutCursor`), and let the
   packetizer call it. The writer and the recomputation then share one function. It takes the datagram size as a member.
2. Add the log to `src/link` (`PacketLog`), with 16 KiB chunks from a pool of the thread. An entry also needs its class and expiry
   time. A slot of several calls needs one log per call, or a wider receiver mask; a log must end with its last attachment.
3. Give a `Session` an optional cursor into a log, and batch entries beside `RepairBuffer` (`LogSender`). `Session::flush` writes
   repairs and control records, then the log's range. A lost piece becomes an ordinary `Fragment` with a copied `Payload`, so the
   budget, redundancy and expiry need no change. Redundant audio and `select_replay_records` read the log through the batch entries.
   Property-test the recomputed pieces against the bytes that were written.
4. Serve a receiver that the window or the pacer holds back from the same log, with one cursor for audio and one for video. A
   batch's bitmap already describes any subset.
5. In `RelayCore::send_copies`, append a run once, with the mask of its local receivers, and touch a session only when its bit was not
   pending. Keep the deadline per receiver, in the slot, and flush a slot's due receivers in turn. Relay links, clients
   and the directory keep `SendQueue`, so it cannot be deleted.
6. Move a slot's logs with it between threads, and drop `Session::copy_payloads` for the records that they hold.
7. Reassemble uplink records directly in the log. That saves one copy of each video packet, an estimated 1%.
