import type { BrowserMessage, QualityReport, TrackDescription, TrackKind } from "./protocol.js";

function getSource({ kind, label }: TrackDescription): string {
  return label || (kind === "audio" ? "microphone" : "camera");
}

/** A track of another member. It stays the same object when the room changes its gateway. */
export class RemoteTrack {
  readonly id: number;
  readonly kind: TrackKind;
  /** `microphone`, `camera`, `screen`, or a label of the sender's choice. */
  readonly source: string;
  isMuted: boolean;
  private receiver?: RTCRtpReceiver;
  private readonly codec: string;
  private readonly elements = new Set<HTMLMediaElement>();

  /** @internal */
  constructor(
    readonly participant: RemoteParticipant,
    description: TrackDescription,
  ) {
    this.id = description.track_id;
    this.kind = description.kind;
    this.source = getSource(description);
    this.codec = description.codec;
    this.isMuted = description.muted;
  }

  /** Changes at the room's `reconnected` event. Attached elements follow by themselves. */
  get mediaStreamTrack(): MediaStreamTrack | undefined {
    return this.receiver?.track;
  }

  async getRTCStatsReport(): Promise<RTCStatsReport | undefined> {
    return this.receiver?.getStats();
  }

  /** Plays the track in `element`, or in a new one. */
  attach(element: HTMLMediaElement = document.createElement(this.kind)): HTMLMediaElement {
    this.elements.add(element);
    element.autoplay = true;
    element.setAttribute("playsinline", "");
    element.srcObject = this.mediaStreamTrack ? new MediaStream([this.mediaStreamTrack]) : null;
    return element;
  }

  /** Stops playing, and returns the elements that played the track. */
  detach(): HTMLMediaElement[] {
    const elements = [...this.elements];
    this.elements.clear();
    for (const element of elements) element.srcObject = null;
    return elements;
  }

  /** @internal */
  matchesDescription(description: TrackDescription): boolean {
    const { track_id, codec } = description;
    return track_id === this.id && codec === this.codec && getSource(description) === this.source;
  }

  /** @internal */
  setReceiver(receiver: RTCRtpReceiver): void {
    if (receiver === this.receiver) return;
    this.receiver = receiver;
    for (const element of this.elements) this.attach(element);
  }
}

export interface VideoPreference {
  enabled?: boolean;
  /** The highest simulcast layer; 0 is the lowest quality. */
  maxLayer?: number;
  /** Senders with a higher value get downlink capacity first. */
  priority?: number;
}

/** @internal */
export interface RemoteParticipantHost {
  sendMessage(message: BrowserMessage): void;
  handleSubscriptionChange(participant: RemoteParticipant): void;
}

export class RemoteParticipant {
  readonly tracks = new Map<number, RemoteTrack>();
  quality?: QualityReport;
  private videoPreference?: VideoPreference;

  /** @internal */
  constructor(
    readonly memberId: number,
    readonly identity: string,
    private readonly leftSenders: Set<string>,
    private readonly host: RemoteParticipantHost,
  ) {}

  get isSubscribed(): boolean {
    return !this.leftSenders.has(this.identity);
  }

  /** Stops or restarts all media of this identity, also after it has rejoined. */
  setSubscribed(isSubscribed: boolean): void {
    if (isSubscribed) this.leftSenders.delete(this.identity);
    else this.leftSenders.add(this.identity);
    if (isSubscribed) this.host.sendMessage({ type: "join_sender", identity: this.identity });
    this.applySettings();
    this.host.handleSubscriptionChange(this);
  }

  setVideoPreference(preference: VideoPreference): void {
    if (JSON.stringify(preference) === JSON.stringify(this.videoPreference)) return;
    this.videoPreference = { ...preference };
    this.applySettings();
  }

  /** @internal */
  applySettings(): void {
    const { identity, isSubscribed, videoPreference } = this;
    for (const { mediaStreamTrack } of this.tracks.values()) {
      if (mediaStreamTrack) mediaStreamTrack.enabled = isSubscribed;
    }
    if (!isSubscribed) this.host.sendMessage({ type: "leave_sender", identity });
    if (!videoPreference) return;
    const { enabled, maxLayer: max_layer, priority } = videoPreference;
    this.host.sendMessage({ type: "video_preference", identity, enabled, max_layer, priority });
  }
}
