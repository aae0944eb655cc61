# A device change unmuted, and its failure unpublished

**Found by** a test of 0.5.0's meeting page as a user.

**Unmuting.** The selector was the only record of whether a source was on, so choosing a device meant "on". The page now keeps the two apart. The client had two relatives: `setMuted` was
lost while the first device opened, and `setMicrophoneEnabled(true, constraints)` unmuted the previous device even if the new one failed. A pending capture now carries its mute state.

**A failed change.** The client closed the old device first, because an open camera keeps its format and a phone opens one camera at a time. Always opening the new one first would break both
cases, and always reopening the old one would interrupt it for every mistake. So a request for another `deviceId` tries beside the old device. Only a conflict closes it, and a failure after that reopens it.
The phones' two behaviors (refuse the second device, or end the first) are tested with fakes only.

**The double tap.** Join lies under Leave. Disabling the new view for a time would also swallow a deliberate tap elsewhere, so only a tap at the same position within 750 ms is ignored, in both directions.
The first version of the test tapped three times and passed on 0.5.0: the third tap left again.

**Suspension.** The directory forgets why a member has gone, so the gateway cannot tell. The page can: its record is renewed every 30 s, so one of over 60 s means that it has been away for long enough to expire.
A kick during such an absence also reads as `expired`.

**Tests.** `web/test/devices.test.ts`, `membership.test.ts`, and `test_meeting_devices.py` in Chromium.
