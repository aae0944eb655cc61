# A resumption published the tracks that a LiveKit client had restricted (V44)

**Found by** two independent testers. After `setTrackSubscriptionPermissions(false, [])` and a closed WebSocket, an excluded member got 380 to 630 ms of sound. With an SDK that
does not repeat the permission, as Android's and Swift's do not, it got everything from then on.

**Cause.** The restriction was a field of the session, and each session started without it. Twins: a rebuilt connection; a track that a client with two connections adds before its
`SyncState`, because no mute was submitted until then; and `setEnabled` and the video quality, which Swift's SDK does not repeat.

| Option | Result |
|---|---|
| Withhold all tracks after each resumption until the SDK repeats the permission | Some never do, Rust's takes 3 s, and everybody would see a mute at each move. |
| **Keep it in the refreshed token** | Chosen. The token precedes the request's response. |

A token of release 0.6.0 lacks the field. Its record then shows the restriction: all inherited tracks are muted, while the `SyncState` has one that is not.

**Remains.** A restriction whose response is lost with the WebSocket holds again only when the SDK repeats it.

**Tests.** `LiveKitSettingsTest.Restriction*` and `DisabledTracksStayDisabledAfterAResumption`.

**Cost.** One more token per change of the permission, and at most one per 100 ms while track settings change. A token grows by about 35 bytes per track with settings (calculated).
