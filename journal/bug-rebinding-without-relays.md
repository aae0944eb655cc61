# A NAT rebinding without relays stopped audio for good (K36, partly open)

**Found by** the independent check. `scenarios/independent/fallback-during-outages.json` had a flow with 0 of 400 packets, although the directory had a majority again.

## A new address was never published

**Cause.** Only the preferred replica's path challenge made a client publish its address. A replica that is down sends none, and neither does one that starts a new session.

**Fix.** A client without relays also asks the directory to save its source address once a peer has been unreachable for 2 s. That request is repeated until it is saved.
Reporting every new directory session as a change was not built: it misses the dead replica, and every client would write at the directory's return.

**Cost.** One write per client without relays, and per peer that becomes unreachable.

## Peers did not pass an address on

**Cause.** A peer whose NAT does not filter followed the new address, but the others' NATs stayed closed.

**Fix.** `PeerState.observed_addresses` lists the direct sessions whose address differs from the locators. A receiver without a working session tries the reported address and
that of the locators in turn, for 2 s each. Replacing the locators' address would let a wrong report, as from behind a hairpinning NAT, cut a pair off.

**Cost.** A new field, which older clients ignore. It is empty while the addresses agree.

## Tests

Both cases of `RebindingTest` failed before. The scenario passes.

## Open

If every node is dead and every peer filters, no host receives a datagram from the new address, and the member's NAT admits nothing sent to the old one. Only guessing
the address could help. That is the case of `media/k36_rebinding_without_relays.py` and of `AudioResumesAfterANatRebindingWithoutRelaysOrDirectory`, which is expected to fail.
A replica without a majority could report addresses like a peer. That needs a new directory message, and was not built.
