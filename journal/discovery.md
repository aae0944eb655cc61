# Discovery

## Problem

An SDK client knew the cluster only from a hand-delivered file. After two relays were added and three drained, all clients
went direct. The file exposed peer and admin addresses, and a client whose file had only IPv4 nodes had an IPv4 socket.

## Who signs, and how the list travels

| Option | Why not |
|---|---|
| The command that edits the cluster file signs | An edit by hand breaks the signature. |
| A gateway signs | It is the most exposed node, and its signature adds nothing to its certificate. |
| Clients poll the URLs | A call would need a URL to survive a drain, and each poll is a TLS handshake. |
| The directory's poll responses announce it | Gateways have no member session, and the list needs chunks above the 32 KiB record limit. |
| Gateways read the directory's admin port | That opens the admin network to them. |

Chosen: directory nodes sign, and hand the list out on their client port without a session. The signature makes a session
unnecessary, and requests that are padded to the response's size cannot amplify. Gateways and clients use one poller, and a
tunneled client's polls pass through its tunnel like any datagram. The client core needed no change.

Contexts with a cluster file do not follow. Their files may hold other addresses on purpose, as behind a proxy.

## Order

The file's modification time alone fails when an old file is copied later. A `revision` alone ignores edits by hand, silently.
The order is therefore (revision, modification time), and a digest keeps clients from downloading each node's copy of the same
file. The cost: a rollback needs a higher `revision`, and 0.3.0 refuses the new key.

## Load

A fixed interval is either slow for a small cluster or heavy for a large one: 3 s is 67,000 polls per second from 200,000 clients.
Each node instead hands out the next free slot of its 500 per second, at least 3 s ahead. That is one variable per node.

Simulated with 200,000 clients and 20 nodes, as requests in the busiest node's busiest second: 572 idle, and 6,888 after a change.
The first poller took the next node after a timeout, so a dead node's successor got 1,038. With a random one it gets 589.

## What the fuzzer found

The first run of the `node_list` target aborted in fmt's `{:?}`, on a name that ended in half a UTF-8 sequence. The first guess, a
bug in libfmt 9.1, was wrong: a test program passed. It aborted once it also linked Debian's libspdlog, which exports functions of an
older fmt, and the dynamic linker prefers those. The `listcast` program had the same order, and `GET /a%C3` killed a gateway.
libfmt is now linked first.
