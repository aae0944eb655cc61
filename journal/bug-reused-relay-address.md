# A client took a new relay for the removed one at its address (T29-9)

## How it showed

An independent tester removed both relays of a site and added them again on the same hosts. In 3 of 8 calls, a client with the old cluster file then received nothing, without any verdict. It is also in 0.4.0.

## Cause

A client's handshake named no relay. The new relay accepted it, and the client published the old id, to which no relay has a route.

## Fix

The request has a new parameter with the relay's id, and another relay does not answer it. The client then treats the removed relay as dead. The links between relays already name both ends.

Not reusing ports was rejected: the file does not remember them, and firewalls fix them. An id in the relay's status would have needed a new state in the client's path selection.

## Test

`FailoverTest.ClientWithAnOldFileDoesNotUseNewRelaysAtTheAddressesOfRemovedOnes`. Without the fix its client's primary is a removed relay, although its audio still arrives. The tester's three runs now have no violation.

## Cost

None in bytes, because the request is padded. It needs this release at both ends. The refused handshakes count as `unauthenticated`.
