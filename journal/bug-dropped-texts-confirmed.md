# Dropped texts were confirmed after a move (a twin of V1)

An independent tester found it after V1 was fixed; 0.6.0 has it too. Ann's texts 2 to 5 waited for a stalled Bob, and the backend withdrew her `publish` for 0.25 s.
Her gateway dropped them, and said so in a null receipt that stayed in her stalled WebSocket. It passed on text 6 and was killed. The next gateway reported Bob's highest
sequence, 6, so all six resolved as delivered.

## Cause

A receipt confirms everything up to its sequence. That is right only if the sender knows of every gap, and the gateway passed on a text after a gap that the page had not read of.

| Option | Why not, or why |
|---|---|
| The receiver records the highest dropped sequence, as for data | Pages of 0.6.0 would stay wrong at either end, and a LiveKit receiver would need it in its token. |
| The gateway keeps the texts until the grant returns | It would deliver what a moderator has stopped. |
| The gateway also drops later texts of a state with an old roster version | A text between the next receipt and the next roster would be dropped unreported. |
| **Later texts wait for a state with a higher `roster_version`** | The grant returns only in a later roster, which follows the null receipt on the WebSocket. Pages of 0.6.0 state each new version at once. |

If the page never reads the receipt, nothing has passed the gap, and it repeats all texts at its next gateway. The same holds for a recipient that loses `subscribe` or is hidden.
A client of the signaling protocol that states no `roster_version` cannot prove what it has read, and its texts do not wait.

Test: `test_no_text_follows_a_dropped_one_until_its_sender_has_read_the_receipt`. Cost: after a drop, a text can wait for one round trip of the sender's WebSocket.
