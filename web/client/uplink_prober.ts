import type { MediaConnection } from "./media_connection.js";

const MIN_INTERVAL_MS = 4000;
const MAX_INTERVAL_MS = 60_000;
// A link that has been slow for long is probed less often.
const INTERVAL_RATIO = 1 / 8;
// For an encoding without a limit.
const DEFAULT_BITRATE = 1_500_000;
// Just below the 5,000 at which Chromium probes when no maximum is set.
const MAXIMUM_PARAMETER = "x-google-max-bitrate=4999";

/**
 * Makes Chromium probe an uplink that limits its video. By itself, it raises its estimate by 8% per
 * second, and probes only at the start of a connection, which a standby has long passed.
 */
export class UplinkProber {
  private limitStartMs?: number;
  private probeTimeMs = -Infinity;

  /** `estimate` is `availableOutgoingBitrate`, and `encodings` are those of all video senders. */
  isProbeDue(nowMs: number, estimate: number, encodings: RTCRtpEncodingParameters[]): boolean {
    const demand = encodings
      .filter(({ active }) => active)
      .reduce((sum, { maxBitrate = DEFAULT_BITRATE }) => sum + maxBitrate, 0);
    this.limitStartMs = estimate < demand ? (this.limitStartMs ?? nowMs) : undefined;
    if (this.limitStartMs === undefined) return false;
    const intervalMs = Math.max((nowMs - this.limitStartMs) * INTERVAL_RATIO, MIN_INTERVAL_MS);
    return nowMs - this.probeTimeMs >= Math.min(intervalMs, MAX_INTERVAL_MS);
  }

  /**
   * Chromium also probes when its maximum bit rate rises. This repeats the last negotiation twice,
   * without the gateway, and first sets a maximum in the first section, which has no encoder.
   */
  async startProbe(nowMs: number, media: MediaConnection): Promise<void> {
    const { peerConnection } = media;
    this.probeTimeMs = nowMs;
    const answer = peerConnection.remoteDescription?.sdp ?? "";
    for (const sdp of [answer.replace("useinbandfec=1", `$&;${MAXIMUM_PARAMETER}`), answer]) {
      await media.setLocalOffer();
      await media.setAnswer(sdp);
    }
  }
}
