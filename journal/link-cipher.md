# A cheaper cipher path

AES-256-GCM was 9% of a relay. Measured with `experiments/cipher_cost.cc` (IPsec-MB 1.3 with VAES, warm cache), in
nanoseconds per full datagram of four parts:

| | Copy, AES-256 | Copy, AES-128 | AES-128 straight from the payloads |
|---|---|---|---|
| One thread | 120 to 129 | 103 to 110 | 154 to 176 |
| Four processes | 117 to 148 | 104 to 113 | 152 to 164 |
| Four threads | 182 to 318 | 167 to 312 | 244 to 328 |

- **AES-128 is kept.** It saves 15% of the cipher and copy. The cipher is now 6 to 7% of a relay's profile.
- **Encrypting without the copy was a wrong guess.** It is 50% slower, because each part is a call that ends in a partial block.
- **The library's global error word remains.** Every GCM function of Debian's build starts by storing to it, which is the
  likely difference between threads and processes: 60 to 200 ns when four threads do nothing else, against about 3,000 ns
  that a relay spends per datagram. Avoiding it needs a private build of the library or our own AES-GCM, and neither was built.

## Processors without AES-NI

IPsec-MB fails to initialize on them, which threw at the first handshake. OpenSSL is now always linked, and is selected at
run time. `link.without_aes_ni` runs the link tests under QEMU's default processor.
