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
