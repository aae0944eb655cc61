import { checkText, LIMITS } from "./protocol.js";

const SIMULCAST_ENCODINGS = [
  { rid: "q", scaleResolutionDownBy: 4, maxBitrate: 150_000 },
  { rid: "h", scaleResolutionDownBy: 2, maxBitrate: 500_000 },
  { rid: "f", scaleResolutionDownBy: 1, maxBitrate: 1_500_000 },
];
// The lowest rate of Opus.
const MIN_BITRATE = 6000;

export interface PublishOptions {
  /** Unique per participant, of at most 64 bytes. The default is `microphone` or `camera`. */
  source?: string;
  /** The default is true for the source `camera`. */
  simulcast?: boolean;
  videoCodec?: "vp8" | "h264";
  /** Doubles the audio's bit rate. The default is true for two channels without echo cancellation. */
  stereo?: boolean;
  /** In bits per second, for all simulcast layers together. */
  maxBitrate?: number;
}

/** @internal */
export interface LocalTrackHost {
  findSender(publication: LocalTrackPublication): RTCRtpSender | undefined;
  handleStateChange(): void;
}

/** Chromium omits the highest layers of a small picture, so those get fewer layers. */
function countLayers(track: MediaStreamTrack, simulcast: boolean): number {
  const { width = 0, height = 0 } = track.getSettings();
  if (!simulcast || width * height < 480 * 270) return 1;
  return width * height < 960 * 540 ? 2 : 3;
}

/** Echo cancellation mixes the channels. */
function hasStereoSound(track: MediaStreamTrack): boolean {
  const settings: MediaTrackSettings & { channelCount?: number } = track.getSettings();
  const { channelCount = 1, echoCancellation } = settings;
  return channelCount >= 2 && !echoCancellation;
}

/** A track that this participant sends. It stays the same object when the room changes its gateway. */
export class LocalTrackPublication {
  readonly source: string;
  readonly simulcast: boolean;
  readonly videoCodec: "vp8" | "h264";
  readonly stereo: boolean;
  isMuted: boolean;
  /**
   * Whether the backend, and not the application, has set `isMuted`.
   * @internal
   */
  isMutedByBackend = false;
  /** @internal */
  readonly layerCount: number;
  private bitrateLimit?: number;

  /** @internal */
  constructor(
    /** Changes with the device or its constraints. */
    public track: MediaStreamTrack,
    options: PublishOptions,
    private readonly host: LocalTrackHost,
  ) {
    const source = options.source ?? (track.kind === "audio" ? "microphone" : "camera");
    this.source = checkText("source", source, LIMITS.labelBytes);
    this.simulcast = options.simulcast ?? this.source === "camera";
    this.videoCodec = options.videoCodec ?? "vp8";
    this.stereo = track.kind === "audio" && (options.stereo ?? hasStereoSound(track));
    this.isMuted = !track.enabled;
    this.layerCount = countLayers(track, this.simulcast);
    this.setMaxBitrate(options.maxBitrate);
  }

  get maxBitrate(): number | undefined {
    return this.bitrateLimit;
  }

  /** Without a value, lifts the limit. Simulcast layers that do not fit it stop. */
  setMaxBitrate(bitsPerSecond?: number): void {
    if (bitsPerSecond !== undefined && !(bitsPerSecond >= MIN_BITRATE && bitsPerSecond < 2 ** 31)) {
      throw new RangeError(`maxBitrate is ${bitsPerSecond}; expected ${MIN_BITRATE} to 2^31 bit/s`);
    }
    this.bitrateLimit = bitsPerSecond;
    this.host.handleStateChange();
  }

  /** The counters start again at 0 when the room changes its gateway. */
  async getRTCStatsReport(): Promise<RTCStatsReport | undefined> {
    return this.host.findSender(this)?.getStats();
  }

  /** @internal */
  canReplaceTrack(track: MediaStreamTrack): boolean {
    return (
      track.kind === this.track.kind &&
      countLayers(track, this.simulcast) === this.layerCount &&
      hasStereoSound(track) === hasStereoSound(this.track)
    );
  }

  /**
   * The lower layers get the bit rate first, and a higher one needs half of its usual rate.
   * @internal
   */
  listEncodings(): RTCRtpEncodingParameters[] {
    if (this.layerCount === 1) return [{ active: true, maxBitrate: this.bitrateLimit }];
    let remainingBitrate = this.bitrateLimit ?? Infinity;
    return SIMULCAST_ENCODINGS.slice(-this.layerCount).map((encoding, index) => {
      if (index > 0 && remainingBitrate < encoding.maxBitrate / 2)
        return { ...encoding, active: false };
      const maxBitrate = Math.min(encoding.maxBitrate, remainingBitrate);
      remainingBitrate -= maxBitrate;
      return { ...encoding, active: true, maxBitrate };
    });
  }
}
