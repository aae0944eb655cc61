# V67: wrong messages and traps of the meeting page

**Found by** an independent tester in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A change of grants blamed the invitation or the host wrongly, or said nothing. Send stayed enabled. | The notice knew only `publish` and `subscribe`. | It lists what is allowed, and names no author that the page cannot know. Send follows `publish_data`. |
| Ctrl+D did nothing with Caps Lock or a Cyrillic layout. | It compared `event.key`. | It ignores the case, and uses the key's position only if the key is not ASCII. `event.code` alone would break Dvorak. |
| Full screen had no exit button after somebody shared a screen, and took all clicks after the call. | Only an enlarged tile had the button, and a hidden tile stays in full screen. | The button stays, and a hidden tile leaves full screen. |
| The lobby showed an unplugged or denied device as on. | Its button showed the user's choice. | It shows the device's state. The choice stays, so a join tries again. |
| A chat draft reached the next call. | It was never cleared. | Leaving clears it. |
| The remaining screen was not enlarged again. | The removed tile stayed the choice. | The latest other screen replaces it. |
| An invisible name gave a nameless tile, and line breaks ran down the tile. | Only white space counted as empty. | Such a name gives the identity, and control characters become spaces. |

**Tests.** The last four of `test_meeting_controls.py`, and `test_chat_controls_and_notice_follow_the_grants`, fail without the fixes. **Cost.** None.
