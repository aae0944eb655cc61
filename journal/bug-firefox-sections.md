# Replaced publications ended a Firefox call, and ended tracks slowed it (T21-4)

**Found by** independent testers, the first as a lead.

**Sections.** With 48 receivers, two replacements of 16 publications took the offer from 66 to 82 and then over 96 sections, and the room ended with `invalid_sdp`. A stopped section is
free only after the next answer, and in Firefox only for its kind. New senders now wait for that answer if there would be over 16, as receivers do. Six replacements then had at most 82.
**Cost:** one more negotiation in that case.

**T21-4.** After 2,240 ended tracks, a subscription took 1.8 s. Firefox seems to retain stopped transceivers. After 400, the room now moves to a new connection to the same gateway.
In `negotiation_slows_with_churn.py`, a subscription then took at most 0.38 s. Reusing transceivers was rejected: a track object would carry two members' media. **Cost:** one move per 400 ended tracks.

**Tests.** `web/test/negotiation.test.ts`, which fails without the fixes.
