import { ListcastError, MAX_MESSAGE_BYTES } from "./protocol.js";
import type { BrowserMessage, QualityReport } from "./protocol.js";

export interface PublishOptions {
  /** Unique per participant. The default is `microphone` or `camera`. */
  source?: string;
  /** The default is true for the source `camera`. */
  simulcast?: boolean;
  videoCodec?: "vp8" | "h264";
}

export interface LocalTrackPublication extends Readonly<Required<PublishOptions>> {
  readonly track: MediaStreamTrack;
  isMuted: boolean;
}

/** @internal */
export interface LocalParticipantHost {
  /** Returns false if no gateway is connected. */
  sendMessage(message: BrowserMessage): boolean;
  handlePublicationChange(publication: LocalTrackPublication, isPublished: boolean): void;
}

export class LocalParticipant {
  identity = "";
  memberId = 0;
  quality?: QualityReport;
  /** By source. Publications outlast reconnections. */
  readonly trackPublications = new Map<string, LocalTrackPublication>();
  private readonly capturedTracks = new WeakSet<MediaStreamTrack>();
  private readonly enabledSources = new Set<string>();

  /** @internal */
  private readonly host: LocalParticipantHost;

  /** @internal */
  constructor(host: LocalParticipantHost) {
    this.host = host;
  }

  /** Replaces an earlier publication of the same source. */
  publishTrack(track: MediaStreamTrack, options: PublishOptions = {}): LocalTrackPublication {
    const source = options.source ?? (track.kind === "audio" ? "microphone" : "camera");
    const { simulcast = source === "camera", videoCodec = "vp8" } = options;
    const publication = { track, source, simulcast, videoCodec, isMuted: !track.enabled };
    this.unpublishTrack(source);
    this.trackPublications.set(source, publication);
    track.addEventListener("ended", () => {
      if (this.trackPublications.get(source) === publication) this.unpublishTrack(source);
    });
    this.host.handlePublicationChange(publication, true);
    return publication;
  }

  unpublishTrack(source: string): void {
    const publication = this.trackPublications.get(source);
    if (!publication) return;
    this.trackPublications.delete(source);
    if (this.capturedTracks.has(publication.track)) publication.track.stop();
    this.host.handlePublicationChange(publication, false);
  }

  setMuted(source: string, isMuted: boolean): void {
    const publication = this.trackPublications.get(source);
    if (!publication) return;
    publication.isMuted = isMuted;
    publication.track.enabled = !isMuted;
    this.host.sendMessage({ type: "mute", label: source, muted: isMuted });
  }

  /** A muted microphone stays open, so that unmuting loses no speech. */
  async setMicrophoneEnabled(isEnabled: boolean, audio: MediaTrackConstraints = {}): Promise<void> {
    if (this.trackPublications.has("microphone")) return this.setMuted("microphone", !isEnabled);
    await this.setCaptureEnabled("microphone", isEnabled, () =>
      navigator.mediaDevices.getUserMedia({ audio }),
    );
  }

  setCameraEnabled(isEnabled: boolean, constraints: MediaTrackConstraints = {}): Promise<void> {
    const video = { width: 1280, height: 720, ...constraints };
    return this.setCaptureEnabled("camera", isEnabled, () =>
      navigator.mediaDevices.getUserMedia({ video }),
    );
  }

  setScreenShareEnabled(isEnabled: boolean): Promise<void> {
    return this.setCaptureEnabled("screen", isEnabled, () =>
      navigator.mediaDevices.getDisplayMedia({ video: true }),
    );
  }

  /** Sends a reliable message to all other members. */
  sendText(text: string): void {
    const size = new TextEncoder().encode(text).length;
    if (size > MAX_MESSAGE_BYTES) {
      const message = `text has ${size} bytes; the limit is ${MAX_MESSAGE_BYTES}`;
      throw new ListcastError("invalid_message", message);
    }
    if (!this.host.sendMessage({ type: "message", text })) {
      throw new ListcastError("not_connected", "the room has no connected gateway");
    }
  }

  /** @internal */
  stopPublishing(): void {
    this.enabledSources.clear();
    for (const source of this.trackPublications.keys()) this.unpublishTrack(source);
  }

  private async setCaptureEnabled(
    source: string,
    isEnabled: boolean,
    captureStream: () => Promise<MediaStream>,
  ): Promise<void> {
    if (!isEnabled) {
      this.enabledSources.delete(source);
      return this.unpublishTrack(source);
    }
    this.enabledSources.add(source);
    if (this.trackPublications.has(source)) return;
    for (const track of (await captureStream()).getTracks()) {
      this.capturedTracks.add(track);
      // The source can be disabled again while the browser asks for permission.
      if (this.enabledSources.has(source)) this.publishTrack(track, { source });
      else track.stop();
    }
  }
}
