# T40-4, T39-7, T39-8: three small wrong answers to operators

**Found by** two independent testers. Release 0.4.0 has all three.

| Find | Cause | Change | Test, which fails without it |
|---|---|---|---|
| T40-4: a directory node counted no handshake that it dropped at its limit | Only the link's statistics had them. | They count as `shed_datagram_count`. | `HandshakesAboveTheLimitAreCounted` |
| T39-7: a repeated `keys rotate promote` did not name the cluster file | The interrupted attempt had already written it. | Each later stage of a directory key names it. | `test_repetition_of_an_interrupted_stage_names_the_cluster_file` |
| T39-8: nodes accepted `add-directory` beside a dead node while the added one did not run | A node has no session with a node that its file lacks. Refusing every such step would block the replacement of a dead node. | None. The manual claimed too much, and now says so. Starting the added node heals it. | |
