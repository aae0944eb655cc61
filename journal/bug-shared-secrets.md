# The gateway key, backups and TURN allowed too much (V47: J3, J4, J5)

**Found by** a review of the documents; an independent tester then showed J3 and J4 on real processes.

## J4: one gateway's key changed the others

It replaced or removed any gateway, and 700 registrations with long URLs stopped discovery. Only the registering command checked anything.

| Option | Result |
|---|---|
| A separate key for registration | Every registering gateway would hold it, and existing exports would stop working. |
| Trust the source address | It differs from the entry's behind NAT or with a private admin network, and hosts may share one. It remains for entries without an owner. |
| **A secret per process** | Chosen. A registration shows its digest, and only the deregistration the secret. |

The directory refuses to replace a gateway whose media port accepts a connection, and one that an operator has listed. Gateways fill at most 75% of the size limits.
The key can still add a gateway, drain one, and replace a registered one that has stopped.
Tests: `ConfigServiceTest.GatewayChangesNoOtherGateway` and `GatewaysLeaveRoomForOtherChanges`.
Cost: a gateway that registered under 0.6.0, from another address than its own, stays listed when it stops.

## J3: backups were readable and alterable in transit

A proxy renamed a call in the answers, and the restored directory admitted a kicked token. Both bodies are now sealed with a key derived from `directory_link` and a nonce
of the signed request. So is the status that gives a backup its time and id. The paths are new, because a node of 0.6.0 would ignore a new parameter and answer in clear text.
TLS on the admin port would need certificates for every node. Test: `test_network_neither_reads_nor_alters_a_backup`.
Cost: a backup needs a majority of upgraded nodes, a restore all of them, and both need the new command.

## J5: TURN relayed to every UDP port of a gateway's host

coturn restricts peers only by address, and the nftables file was optional. Loading it from `listcast turn` needs `CAP_NET_ADMIN`, which neither the unit nor `listcast up` has.
Seccomp cannot read a destination address. So `listcast turn` preloads a module whose `sendto` drops what goes to neither a gateway's media port nor a client, and
does not start without it. Test: `test_member_is_relayed_only_to_the_gateways_media_ports`, which would also notice a coturn that sends with another function.
Cost: one or two more system calls per relayed datagram; not measured.
