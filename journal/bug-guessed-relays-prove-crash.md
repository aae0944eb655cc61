# T13-9, T13-11: the directory asked the wrong relays about silent members

**Found by** an independent tester.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| T13-9 (K4) | After a site's partition, a join replaced a live member that had joined without `site`, in 3 of 3 calls. | For 15 to 180 s the saved relays are a guess in other sites. Their "not attached" counted as proof of a crash. | A member's locators say whether it knows its home site. Until they do, every site must answer. |
| T13-11 | Members that crashed with their two relays were never replaced, although the site had two more. | The two dead relays filled the site's quota of queries. | The call's two best relays beyond the listed ones are asked too. A live member would have moved to those. |

**Options.** Requiring every site for every member lets one dead site of 20 keep all abandoned calls. Asking all 600 relays costs 3,000 datagrams per join of a full call.
Publishing the locators as soon as the site is measured was built and dropped: it doubles the writes of a join burst, and the standbys of that moment were in two other sites than the final ones.
The flag was first part of the roster. That adds 24 bytes to a value whose size old clients limit, and the shifted timing took `ShallowAndDeepQueuesAreBothDetected`
to 105 ms against its limit of 100, so that test has little margin. Only the directory needs the flag, and now stores it beside the roster.

**Tests.** `PartitionOfTheSiteThatTheyMeasuredRemovesNoMember`, `PartitionBeforeTheyPublishTheirSiteRemovesNoMember` and `JoinOfAFullCallReplacesAMemberThatCrashedWithItsRelays`
fail without the fix. `SilentSiteDelaysNoReplacementOfMembersThatMeasuredAnother` bounds its cost.

**Cost.** Any silent site keeps a call whose members have all crashed, if they ran 0.4.0 or had not published their site. Such a query goes to two relays of every site. A member whose guess was right also publishes once.

## Open: members that crash with their site

**Claim.** With at most 12 members per call, no rule both keeps every live member (P1, P8) and admits a join to a call whose 12 members crashed with their site.

**Proof.** All 12 members are in site S. At time t, S and the members lose power in history 1, and lose all links to the outside in history 2, where the call goes on through the relays of S. In both, no datagram leaves S after t.
So every node outside S receives the same input in both, and acts alike. If they admit a thirteenth member or end the call in history 1, they do so in history 2, where that removes a live member or exceeds the limit.
This holds for any timeout, so the directory waits for the 24 h after which the members' tickets have expired. 0.4.0 chose the other side, which was K4.

| Attempt | Finding |
|---|---|
| Admit the joiner, and suspend a silent member instead of removing it | When the partition ends there are 13 live members, and one has to go. |
| Take ICMP "port unreachable" from the site's relays as an answer | A dead machine sends none, a rejecting firewall sends one in history 2, and anyone can forge it. |
| Ask a directory node or gateway of that site | They fail with it. If they answer, the relays and members can still be behind one failed switch. |
| Need only the home site's answer | A member that has lost its home site continues at its third relay, in the other one. |

Members that join again replace themselves and then witness the others' silence. The backend can kick them or end the call, and removing the site from the cluster file frees it too.
`JoinOfAFullCallReplacesAMemberThatCrashedWithItsSite` is expected to fail.
