# The AES-GCM library

A relay seals about 750 datagrams per participant and second, each under another key than the last
train's, so the cost per call matters as much as the cost per byte.

Relay CPU at 200 participants (`listcast-bench trial --calls 40`), three alternating runs:

| Backend | Cores |
|---|---|
| Intel IPsec-MB 1.3 | 0.52, 0.56, 0.54 |
| OpenSSL 3.0 EVP | 0.75, 0.72, 0.69 |

OpenSSL costs 35% more CPU for the whole relay. IPsec-MB is the default on x86-64 and selects its code for
the processor at run time. Other architectures build the OpenSSL backend (`LISTCAST_AEAD_BACKEND`). The
runs above had an OpenSSL relay and IPsec-MB clients, so they also show that the two agree.

## Processors with VAES but without AVX-512

On Zen 3, IPsec-MB 1.3 uses no VAES, and AES-GCM is 14.5% of a relay's time, against 7% on Zen 5. Nanoseconds to seal one datagram, on a busy Zen 5 with IPsec-MB held to its AVX2 code.
The two blocks are from different runs:

| | 150 bytes | 700 | 1,448 |
|---|---|---|---|
| IPsec-MB, AVX2 | 85 | 261 | 475 |
| `experiments/vaes_gcm.cc`, on 256-bit vectors | 56 | 134 | 234 |
| IPsec-MB, AVX2 | 66 | 194 | 381 |
| libgcrypt 1.10, GCM | 164 | 297 | 434 |
| libgcrypt 1.10, OCB with VAES | 144 | 175 | 211 |

With AVX-512, IPsec-MB takes 89 ns for a full datagram and the experiment 139.

Inside a relay on Zen 3, the experiment gave 285, 318 and 305 participants per core behind veth, against 284, 292 and 291. On the reference workload it gave 258 and 286 against 232 and 250. The host was disturbed
and the lab marked two of those four runs invalid, so the profile is the better estimate: about 7%.

- **The experiment is not in the product.** It agrees with OpenSSL at every size up to 1,599 bytes, but it would be a third AES-GCM, which nobody audits.
- **OCB** would save about a third of the cipher's time on these processors only (computed). That does not pay for a second cipher in the handshake and another dependency.
- Debian 12 has no later IPsec-MB, and conda-forge has none. A library of Debian's with such code is the way to get this gain.
