# T14-3: a page's earlier join replaced its later one

**Found by** independent testers: as a lead (a gateway dies just after sending a join), and with a cancelled `connect` whose WebSocket stalled for 2 s.

**Cause.** Of two hosts' joins that are under 3 s old, the directory keeps the one that it saves last, and a gateway dates a join by its arrival. Only the page knows the order.

**Fix.** A join carries a random id of the page and its count of joins. The directory stores both with the member, and they decide between joins and cancellations of one page.

**Rejected.** Replacing the gateway's clock by the page's would lose the order of two pages on one gateway. Keeping the id in the browser's storage would cover a reload,
but a duplicated tab or a lost write would then have a valid join refused. So a join that TCP delivers after its page was reloaded still counts as another device's.
A second tester showed that (T17-3), which is [fixed separately](bug-join-before-reload.md). Dating a join by its WebSocket's opening would compare
replicas' wall clocks, which may differ by more than a reload takes; it was not tried.

**Tests.** `JoinOutcomeTest.JoinOfADeadGatewayDoesNotReplaceThePagesNextJoin`, `test_earlier_join_of_a_page_replaces_no_later_one`, and "the joins of a page" in
`web/test/membership.test.ts` fail without the fix.

**Cost.** 9 stored bytes per browser member. It needs this release in the page, the gateways and the replicas.
