import type { TextReceipt } from "./chat.js";
import type { DataOptions, DataReceipt } from "./data_messages.js";
import { DeviceCapture } from "./device_capture.js";
import type { CaptureFunction } from "./device_capture.js";
import { LocalTrackPublication } from "./local_track.js";
import type { LocalTrackHost, PublishOptions } from "./local_track.js";
import { supportsVideoCodec } from "./media_connection.js";
import { checkText, classifySource, EMPTY_PROFILE, LIMITS, ListcastError } from "./protocol.js";
import type { Grants, MutedSource, Profile, QualityReport } from "./protocol.js";

/** @internal */
export interface LocalParticipantHost extends LocalTrackHost {
  sendText(text: string): Promise<TextReceipt>;
  sendData(payload: Uint8Array, options: DataOptions): Promise<DataReceipt>;
  updateProfile(update: Partial<Profile>): Promise<void>;
  handlePublicationChange(publication: LocalTrackPublication, isPublished: boolean): void;
  handleTrackReplacement(publication: LocalTrackPublication): void;
}

// Above any valid update, and below the size at which a gateway closes the connection.
const MAX_PROFILE_UPDATE_BYTES = 64 * 1024;
// Voice processing would damage music. restrictOwnAudio keeps the call's own sound out instead.
const SCREEN_CAPTURE_OPTIONS = {
  video: true,
  audio: {
    echoCancellation: false,
    noiseSuppression: false,
    autoGainControl: false,
    restrictOwnAudio: true,
  },
};

type MuteState = Pick<LocalTrackPublication, "isMuted" | "isMutedByBackend">;

/** Also applies `state` to the track. */
function setMuteState(publication: LocalTrackPublication, { isMuted, isMutedByBackend }: MuteState): void {
  Object.assign(publication, { isMuted, isMutedByBackend });
  publication.track.enabled = !isMuted;
}

export class LocalParticipant {
  identity = "";
  memberId = 0;
  quality?: QualityReport;
  profile = EMPTY_PROFILE;
  /**
   * Nobody receives these, because the backend has muted them or the grants exclude them. Their
   * publications are muted, and stay so until the application unmutes them after the restriction.
   */
  mutedSources: MutedSource[] = [];
  /** What the token or the backend allows. */
  grants: Grants = { publish: true, subscribe: true };
  /** By source. Publications outlast reconnections. */
  readonly trackPublications = new Map<string, LocalTrackPublication>();
  private sharedMetadata = "";
  private readonly devices = new DeviceCapture();
  // By source. Any later request for the source cancels the capture. The state is that of the new
  // track; the previous one keeps its own if the capture fails.
  private readonly pendingCaptures = new Map<string, MuteState>();

  /** @internal */
  private readonly host: LocalParticipantHost;

  /** @internal */
  constructor(host: LocalParticipantHost) {
    this.host = host;
  }

  get metadata(): string {
    return this.sharedMetadata;
  }

  /** Shows `metadata`, of at most 512 bytes, to all other browsers, also to those that join later. */
  setMetadata(metadata: string): void {
    this.sharedMetadata = checkText("metadata", metadata, LIMITS.metadataBytes);
    this.host.handleStateChange();
  }

  /**
   * Changes the given parts of `profile`, which needs the grant `update_profile`. An attribute with
   * an empty value is removed. The promise resolves when the change is saved.
   */
  async updateProfile(update: Partial<Profile>): Promise<void> {
    checkText("the update", JSON.stringify(update), MAX_PROFILE_UPDATE_BYTES);
    return this.host.updateProfile(update);
  }

  /** Replaces an earlier publication of the same source. */
  publishTrack(track: MediaStreamTrack, options: PublishOptions = {}): LocalTrackPublication {
    this.checkPublishGrant();
    const publication = new LocalTrackPublication(track, options, this.host);
    const { videoCodec } = publication;
    if (track.kind === "video" && !supportsVideoCodec(videoCodec)) {
      const message = `videoCodec is ${videoCodec}, which this browser or the gateway lacks`;
      throw new ListcastError("unsupported_codec", message);
    }
    const layerCount = [...this.trackPublications.values()]
      .filter(({ source }) => source !== publication.source)
      .reduce((sum, other) => sum + other.layerCount, publication.layerCount);
    if (layerCount > LIMITS.layers) {
      const message = `the publications would have ${layerCount} layers; the limit is ${LIMITS.layers}`;
      throw new ListcastError("too_many_tracks", message);
    }
    this.removePublication(publication.source, track);
    this.trackPublications.set(publication.source, publication);
    this.applyMutedSources();
    this.unpublishAtEnd(publication);
    this.host.handlePublicationChange(publication, true);
    return publication;
  }

  unpublishTrack(source: string): void {
    this.removePublication(source);
  }

  private removePublication(source: string, nextTrack?: MediaStreamTrack): void {
    this.pendingCaptures.delete(source);
    const publication = this.trackPublications.get(source);
    if (!publication) return;
    this.trackPublications.delete(source);
    const { track } = publication;
    if (this.devices.ownsTrack(track) && track !== nextTrack) track.stop();
    this.host.handlePublicationChange(publication, false);
    const sound = source === "screen" && this.trackPublications.get("screen_audio")?.track;
    if (sound && this.devices.ownsTrack(sound)) this.removePublication("screen_audio");
  }

  setMuted(source: string, isMuted: boolean): void {
    const capture = this.pendingCaptures.get(source);
    if (capture) Object.assign(capture, { isMuted, isMutedByBackend: false });
    const publication = this.trackPublications.get(source);
    if (publication) setMuteState(publication, { isMuted, isMutedByBackend: false });
    this.applyMutedSources();
  }

  /**
   * A muted microphone stays open, so that unmuting loses no speech. New `constraints` also apply
   * to it.
   */
  async setMicrophoneEnabled(
    isEnabled: boolean,
    constraints?: MediaTrackConstraints,
  ): Promise<void> {
    if (!isEnabled) {
      const track = this.trackPublications.get("microphone")?.track;
      if (!track) return this.unpublishTrack("microphone");
      this.setMuted("microphone", true);
      if (!constraints || !this.devices.ownsTrack(track)) return;
    }
    await this.captureSource(
      "microphone",
      constraints,
      (audio) => navigator.mediaDevices.getUserMedia({ audio }),
      !isEnabled,
    );
  }

  /** New `constraints` also apply to a camera that is on. */
  async setCameraEnabled(isEnabled: boolean, constraints?: MediaTrackConstraints): Promise<void> {
    if (!isEnabled) return this.unpublishTrack("camera");
    await this.captureSource("camera", constraints, (video) =>
      navigator.mediaDevices.getUserMedia({ video: { width: 1280, height: 720, ...video } }),
    );
  }

  /** The sound that the user shares with it is the source `screen_audio`. */
  async setScreenShareEnabled(isEnabled: boolean): Promise<void> {
    if (!isEnabled) return this.unpublishTrack("screen");
    let picture: MediaStreamTrack | undefined;
    let sound: MediaStreamTrack | undefined;
    try {
      await this.captureSource("screen", undefined, async () => {
        const stream = await navigator.mediaDevices.getDisplayMedia(SCREEN_CAPTURE_OPTIONS);
        [picture] = stream.getVideoTracks();
        [sound] = stream.getAudioTracks();
        return new MediaStream(stream.getVideoTracks());
      });
      if (!sound || this.trackPublications.get("screen")?.track !== picture) return;
      this.devices.adoptTrack(sound);
      this.publishTrack(sound, { source: "screen_audio" });
    } finally {
      if (this.trackPublications.get("screen_audio")?.track !== sound) sound?.stop();
    }
  }

  /**
   * Sends `text` to the current members, once and in order, also across reconnections. The promise
   * resolves when each of them has confirmed it or cannot.
   */
  sendText(text: string): Promise<TextReceipt> {
    if (!(this.grants.publish_data ?? this.grants.publish))
      throw new ListcastError("permission_denied", "the token forbids sending texts");
    return this.host.sendText(checkText("text", text, LIMITS.messageBytes));
  }

  /**
   * Sends a binary message of up to 16 KiB to members of any kind, also across reconnections. For a
   * reliable one, the promise resolves when each recipient has confirmed it or cannot.
   */
  async sendData(payload: Uint8Array, options: DataOptions = {}): Promise<DataReceipt> {
    return this.host.sendData(payload, options);
  }

  /**
   * Mutes what `mutedSources` covers, so that the end of a restriction turns on no device.
   * @internal
   */
  applyMutedSources(): void {
    const backendMute = { isMuted: true, isMutedByBackend: true };
    const mutedSources: string[] = this.mutedSources;
    for (const [source, capture] of this.pendingCaptures) {
      if (!capture.isMuted && mutedSources.includes(source)) Object.assign(capture, backendMute);
    }
    for (const publication of this.trackPublications.values()) {
      const source = classifySource(publication.track.kind, publication.source);
      if (!publication.isMuted && mutedSources.includes(source)) setMuteState(publication, backendMute);
    }
    this.host.handleStateChange();
  }

  /** @internal */
  stopPublishing(): void {
    this.pendingCaptures.clear();
    for (const source of this.trackPublications.keys()) this.unpublishTrack(source);
  }

  private checkPublishGrant(): void {
    if (!this.grants.publish)
      throw new ListcastError("permission_denied", "the token forbids publishing");
  }

  private unpublishAtEnd(publication: LocalTrackPublication): void {
    const { track, source } = publication;
    track.addEventListener("ended", () => {
      // A browser may end one device to open the next.
      if (this.pendingCaptures.has(source)) return;
      if (this.trackPublications.get(source)?.track === track) this.unpublishTrack(source);
    });
  }

  private isMutedByApplication(source: string): boolean {
    const state = this.pendingCaptures.get(source) ?? this.trackPublications.get(source);
    return state !== undefined && state.isMuted && !state.isMutedByBackend;
  }

  private async captureSource(
    source: string,
    constraints: MediaTrackConstraints | undefined,
    captureStream: CaptureFunction,
    isMuted = this.isMutedByApplication(source),
  ): Promise<void> {
    this.checkPublishGrant();
    const previousTrack = this.trackPublications.get(source)?.track;
    const isOpening = this.pendingCaptures.has(source);
    const isLive = previousTrack?.readyState === "live";
    // Without `constraints`, those of a pending change still apply.
    const isCurrent = constraints
      ? isLive && !isOpening && this.devices.hasConstraints(previousTrack, constraints)
      : previousTrack && (isLive || isOpening);
    if (isCurrent) return this.setMuted(source, isMuted);

    const capture = { isMuted, isMutedByBackend: false };
    this.pendingCaptures.set(source, capture);
    this.applyMutedSources();
    const isCancelled = (): boolean => this.pendingCaptures.get(source) !== capture;
    try {
      const track = await this.devices.openSuccessor(
        captureStream,
        constraints ?? {},
        previousTrack,
        isCancelled,
      );
      if (track && isCancelled()) track.stop();
      else if (track) this.adoptTrack(source, track, capture);
    } catch (error) {
      if (!isCancelled()) await this.restoreSource(source, captureStream, isCancelled);
      throw error;
    } finally {
      if (!isCancelled()) this.pendingCaptures.delete(source);
    }
  }

  /** Opens the previous device again if a failed change has closed it. */
  private async restoreSource(
    source: string,
    captureStream: CaptureFunction,
    isCancelled: () => boolean,
  ): Promise<void> {
    const publication = this.trackPublications.get(source);
    if (!publication || publication.track.readyState === "live") return;
    const track = await this.devices.reopenTrack(captureStream, publication.track);
    if (isCancelled()) track?.stop();
    else if (track) this.adoptTrack(source, track, publication);
    else this.unpublishTrack(source);
  }

  private adoptTrack(source: string, track: MediaStreamTrack, state: MuteState): void {
    const publication = this.trackPublications.get(source);
    track.enabled = !state.isMuted;
    if (!publication?.canReplaceTrack(track)) {
      const { simulcast, videoCodec, maxBitrate } = publication ?? {};
      try {
        setMuteState(this.publishTrack(track, { source, simulcast, videoCodec, maxBitrate }), state);
      } finally {
        if (this.trackPublications.get(source)?.track !== track) track.stop();
      }
      return;
    }
    if (this.devices.ownsTrack(publication.track)) publication.track.stop();
    publication.track = track;
    setMuteState(publication, state);
    this.unpublishAtEnd(publication);
    this.host.handleTrackReplacement(publication);
  }
}
