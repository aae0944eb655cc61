import { checkText, EMPTY_PROFILE, LIMITS } from "./protocol.js";
import type {
  DesiredState,
  MutedSource,
  QualityReport,
  TrackDescription,
  TrackKind,
} from "./protocol.js";
import { ReceiverOverlap } from "./receiver_overlap.js";
import { RotatedVideo } from "./rotated_video.js";
import { THUMBNAIL_LAYER, VideoDemandObserver } from "./video_demand.js";
import type { VideoDemand } from "./video_demand.js";

function getSource({ kind, label }: TrackDescription): string {
  return label || (kind === "audio" ? "microphone" : "camera");
}

/**
 * Firefox's video element selects an added track only while it has none selected, and an element
 * whose stream is empty loses its picture. So a placeholder bridges the removal of `oldTrack`.
 */
function replaceStreamTrack(stream: MediaStream, oldTrack: MediaStreamTrack, track: MediaStreamTrack): void {
  const placeholder = track.kind === "video" ? track.clone() : undefined;
  stream.addTrack(placeholder ?? track);
  stream.removeTrack(oldTrack);
  if (!placeholder) return;
  stream.addTrack(track);
  stream.removeTrack(placeholder);
  placeholder.stop();
}

/** A track of another member. It stays the same object when the room changes its gateway. */
export class RemoteTrack {
  readonly id: number;
  readonly kind: TrackKind;
  /** `microphone`, `camera`, `screen`, or a label of the sender's choice. */
  readonly source: string;
  isMuted: boolean;
  private receiver?: RTCRtpReceiver;
  private overlap?: ReceiverOverlap;
  private rotatedVideo?: RotatedVideo;
  private readonly codec: string;
  private readonly elements = new Set<HTMLMediaElement>();
  private demandObserver?: VideoDemandObserver;

  /** @internal */
  constructor(
    readonly participant: RemoteParticipant,
    description: TrackDescription,
    private readonly handleBlockedPlayback: () => void,
  ) {
    this.id = description.track_id;
    this.kind = description.kind;
    this.source = getSource(description);
    this.codec = description.codec;
    this.isMuted = description.muted;
  }

  /** Whether nothing has arrived for 2 s although the track is not muted, so that a picture is stale. */
  get isStalled(): boolean {
    return this.participant.quality?.stalled_track_ids.includes(this.id) ?? false;
  }

  /** Changes at the room's `reconnected` and `trackSubscribed` events. Attached elements follow by themselves. */
  get mediaStreamTrack(): MediaStreamTrack | undefined {
    return this.receiver?.track;
  }

  async getRTCStatsReport(): Promise<RTCStatsReport | undefined> {
    return this.receiver?.getStats();
  }

  /** Plays the track in `element`, or in a new one. Video follows the element's size and visibility. */
  attach(element: HTMLMediaElement = document.createElement(this.kind)): HTMLMediaElement {
    this.elements.add(element);
    element.autoplay = true;
    // Browsers let a muted element play without a user's gesture.
    if (this.kind === "video") {
      element.muted = true;
      this.demandObserver ??= new VideoDemandObserver(
        () => this.isMuted,
        () => this.participant.handleDemandChange(),
      );
      this.demandObserver.addElement(element as HTMLVideoElement);
    }
    element.setAttribute("playsinline", "");
    const track = this.rotatedVideo?.track ?? this.mediaStreamTrack;
    element.srcObject = track ? new MediaStream([track]) : null;
    void this.playElements();
    return element;
  }

  /** Stops playing, and returns the elements that played the track. */
  detach(): HTMLMediaElement[] {
    const elements = [...this.elements];
    this.elements.clear();
    this.endOverlap();
    for (const element of elements) element.srcObject = null;
    this.demandObserver?.close();
    this.demandObserver = undefined;
    this.participant.handleDemandChange();
    return elements;
  }

  /**
   * Without an element, the application uses the track in a way that is unknown here.
   * @internal
   */
  getDemand(): VideoDemand {
    return this.demandObserver?.demand ?? { isVisible: true, maxLayer: Infinity };
  }

  /** @internal */
  matchesDescription(description: TrackDescription): boolean {
    const { track_id, codec } = description;
    return track_id === this.id && codec === this.codec && getSource(description) === this.source;
  }

  /** @internal */
  async playElements(): Promise<boolean> {
    const elements = [...this.elements].filter(({ srcObject, paused }) => srcObject && paused);
    const results = await Promise.allSettled(elements.map((element) => element.play()));
    // Other errors mean that the element has been given another source meanwhile.
    const isBlocked = results.some(
      (result) =>
        result.status === "rejected" && (result.reason as Error).name === "NotAllowedError",
    );
    if (isBlocked) this.handleBlockedPlayback();
    return !isBlocked;
  }

  /**
   * Attached elements show the picture turned clockwise by `degrees`, until the receiver changes.
   * @internal
   */
  setRotation(degrees: number): void {
    if (!this.rotatedVideo && this.mediaStreamTrack) {
      this.endOverlap();
      this.rotatedVideo = new RotatedVideo(this.mediaStreamTrack);
      for (const element of this.elements) this.attach(element);
    }
    if (this.rotatedVideo) this.rotatedVideo.degrees = degrees;
  }

  /** @internal */
  setReceiver(receiver?: RTCRtpReceiver): void {
    if (receiver === this.receiver) return;
    this.endOverlap();
    if (this.receiver && receiver && !this.rotatedVideo) {
      this.overlap = ReceiverOverlap.start(this.receiver, receiver, [...this.elements], () => this.endOverlap());
    }
    this.receiver = receiver;
    this.rotatedVideo?.close();
    this.rotatedVideo = undefined;
    if (receiver) receiver.track.enabled = true;
    if (!this.overlap) for (const element of this.elements) this.attach(element);
  }

  /** An element whose stream changes its track keeps playing, and keeps its picture. */
  private endOverlap(): void {
    const { overlap, mediaStreamTrack } = this;
    this.overlap = undefined;
    if (!overlap || !mediaStreamTrack) return;
    for (const element of this.elements) {
      const stream = element.srcObject;
      if (stream instanceof MediaStream && overlap.oldTrack.readyState === "live") {
        replaceStreamTrack(stream, overlap.oldTrack, mediaStreamTrack);
      } else {
        this.attach(element);
      }
    }
    overlap.close();
  }
}

/** Without `enabled` and `maxLayer`, the attached elements decide those. */
export interface VideoPreference {
  enabled?: boolean;
  /** The highest simulcast layer; 0 is the lowest quality. */
  maxLayer?: number;
  /** Senders with a higher value get downlink capacity first. */
  priority?: number;
}

/** @internal */
export interface RemoteParticipantHost {
  handleStateChange(): void;
  handleSubscriptionChange(participant: RemoteParticipant): void;
}

export class RemoteParticipant {
  readonly tracks = new Map<number, RemoteTrack>();
  quality?: QualityReport;
  /** As the participant has set it. Nobody has verified it. */
  metadata = "";
  profile = EMPTY_PROFILE;
  /** By the backend. */
  mutedSources: MutedSource[] = [];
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

  /**
   * Stops or restarts all media of this identity, with `trackUnsubscribed` or `trackSubscribed`. It
   * holds after a rejoin of either side.
   */
  setSubscribed(isSubscribed: boolean): void {
    if (isSubscribed) {
      this.leftSenders.delete(this.identity);
    } else {
      const identities = [...new Set(this.leftSenders).add(this.identity)];
      checkText("the unsubscribed identities", identities.join(""), LIMITS.excludedIdentityBytes);
      if (identities.length > LIMITS.excludedIdentities) {
        throw new RangeError(`at most ${LIMITS.excludedIdentities} identities can be unsubscribed`);
      }
      this.leftSenders.add(this.identity);
    }
    for (const { mediaStreamTrack } of this.tracks.values()) {
      if (mediaStreamTrack) mediaStreamTrack.enabled = isSubscribed;
    }
    this.host.handleSubscriptionChange(this);
  }

  setVideoPreference(preference: VideoPreference): void {
    for (const name of ["maxLayer", "priority"] as const) {
      const value = preference[name] ?? 0;
      if (Number.isInteger(value) && value >= 0 && value <= 255) continue;
      throw new RangeError(`${name} is ${value}; expected an integer from 0 to 255`);
    }
    const enabled: unknown = preference.enabled ?? true;
    if (typeof enabled !== "boolean")
      throw new TypeError(`enabled is a ${typeof enabled}; expected a boolean`);
    this.videoPreference = { ...preference };
    this.host.handleStateChange();
  }

  /** @internal */
  handleDemandChange(): void {
    this.host.handleStateChange();
  }

  /** @internal */
  describeState(receivedSequence: number): DesiredState["members"][number] {
    const demands = [...this.tracks.values()]
      .filter(({ kind }) => kind === "video")
      .map((track) => track.getDemand());
    const isHidden = demands.length > 0 && !demands.some(({ isVisible }) => isVisible);
    const layer = Math.max(...demands.map(({ maxLayer }) => maxLayer));
    const { enabled, maxLayer, priority } = this.videoPreference ?? {};
    return {
      member_id: this.memberId,
      received_sequence: receivedSequence,
      video_enabled: enabled ?? (isHidden ? false : undefined),
      max_layer: maxLayer ?? (Number.isFinite(layer) ? Math.max(layer, 0) : undefined),
      thumbnail: (maxLayer == null && layer === THUMBNAIL_LAYER) || undefined,
      priority: priority ?? undefined,
    };
  }
}
