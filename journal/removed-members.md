# What a removed member learns and can do

Peers used to send a kicked member the current roster, with later members' identities and addresses, and only while it
sent media. A muted one never learned of its removal, and one that ignored it kept filling the downlinks.

| Way to tell it | Verdict |
|---|---|
| The first roster without it | A peer can skip versions, and the roster that replaces an identity already lists the successor. |
| An unsigned notice | Any member could remove any other. Requiring all peers to agree fails when one has crashed. |
| A second signature per removal | Doubles the directory's signing, and a peer that skipped the version lacks it. |
| Sign a summary with the roster's hash | Chosen. Any later roster yields a proof. It reveals only numeric member ids. |

A member without a directory asks its peers after 25 s, so they push the proof for 30 s and then only answer.

Denying every departed member at the relays would cost three records per leave and receiver, and would block the questions of
an honest member. A sender is therefore denied only when it persists. Member ids ascend, so a later joiner can also deny a
sender that it never knew. Simulated, 2 s after the kick of a 1.5 Mbps sender that ignores it: 2.0 Mbps on the receiver's
downlink before, under 20 kbps now.

A denied member that still cannot receive 30 s later learns of its removal only from the directory.
