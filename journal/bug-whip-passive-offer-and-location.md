# WHIP refused FFmpeg, and named the wrong location (V52)

**Found by** independent testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An offer with `a=setup:passive`, FFmpeg's default, got 400. | The gateway was always the DTLS server. | It answers `active`, and starts the handshake once ICE has a route. | `ConnectsAsTheDtlsClientOfAPassiveOffer` |
| Behind a proxy with a path prefix, `DELETE` got 404. | `Location` lacked the prefix. | It starts with the gateway's `url` if that has a path. A relative reference would fail in clients that do not resolve one. | `test_location_has_the_path_of_the_gateways_url` |
| The image had no CA certificates for HTTPS webhooks (read). | No package depended on them. | The Debian package does. | None; no image was built. |

FFmpeg from conda-forge then published audio and video with its default options. It warns that it cannot read the response to its `DELETE`, although the member leaves; the cause was not examined.

**Cost.** Such a handshake starts up to 100 ms after the first ICE check.
