# Checking the upgrade from 0.5.0

**Problem.** Mixed versions had not run since the relay and the gateway were redesigned.

| Method | Finding |
|---|---|
| Today's lab, with nodes that start as 0.5.0 | Its clients are today's, and its browser needs `call_id` in `joined`, which a gateway of 0.5.0 does not send. Not used. |
| The lab of 0.5.0, with `tools/rolling_restart.py` | Has the old SDK cores and every check, but no gateway. |
| `tests/e2e/check_upgrade.py` | Real Chromium pages and SDK processes of both releases, the webhook, and kills. Its load is small. |

The last two together found no fault of the product. The end-to-end check passed in both orders of the nodes at four commits.

The first lab run with 199 participants delivered 99.56%, and looked like a fault of mixed relays. It was invalid, with the generator 6.7 ms late. A control that restarted 0.5.0 as itself delivered 56.7% on the same overloaded
machine, against 96.8% for the upgrade. With 69 participants three runs lost nothing, and neither did two valid runs with 199 once the machine was quieter.

**Not run:** Firefox, systemd's units and Debian's package upgrade, and a power loss in the middle of it.
