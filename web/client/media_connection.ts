import { IdleSourceDetector, repeatLatestFrame } from "./idle_source.js";
import type { LayerStatistics } from "./idle_source.js";
import type { LocalTrackPublication } from "./local_track.js";
import { LIMITS } from "./protocol.js";
import type { BrowserMessage } from "./protocol.js";
import type { RemoteTrack } from "./remote_participant.js";
import type { TrackIdAllocator } from "./track_ids.js";

// In one tick, speech has about 400 bytes or more, and a muted or silent microphone at most 35.
const MIN_MEDIA_SAMPLE_BYTES = 100;
/** Keeps an offer within the gateway's limits, whatever the other members publish. */
export const MAX_RECEIVERS_PER_KIND = 24;

// No member has this id, so a subscription to it is negotiated and stays silent.
const NO_MEMBER_ID = 0;
// Firefox retains stopped transceivers, and each adds about 1 ms to every later negotiation.
const MAX_STOPPED_TRANSCEIVER_COUNT = 400;
const VIDEO_CODECS = ["vp8", "h264"];
const H264_BASELINE_IDC = 66;
const H264_HIGH_IDC = 100;
const H264_CONSTRAINED_FLAG = 0x40;

export interface MediaOptions {
  /** For example `{ encodedInsertableStreams: true }`. `bundlePolicy` is always `max-bundle`. */
  rtcConfiguration?: RTCConfiguration;
  /**
   * Called for each new sender before it sends, also for those of a standby or a later gateway.
   * Set `sender.transform` here for end-to-end encryption.
   */
  configureSender?: (sender: RTCRtpSender, publication: LocalTrackPublication) => void;
  /** The same for each new receiver. */
  configureReceiver?: (receiver: RTCRtpReceiver, track: RemoteTrack) => void;
}

export interface MediaConnectionHost {
  options: MediaOptions;
  readonly trackIdAllocator: TrackIdAllocator;
  listPublications(): LocalTrackPublication[];
  /** Returns at most MAX_RECEIVERS_PER_KIND of each kind. */
  listRemoteTracks(): RemoteTrack[];
}

/** Returns profile_idc and the constraint flags (RFC 6184), or nothing unless the mode is 1. */
function readH264Profile(formatParameters = ""): { idc: number; flags: number } | undefined {
  const parameters = new URLSearchParams(formatParameters.toLowerCase().replace(/;\s*/g, "&"));
  if (parameters.get("packetization-mode") !== "1") return undefined;
  const id = parseInt(parameters.get("profile-level-id") ?? "42000a", 16);
  return { idc: id >> 16, flags: (id >> 8) & 0xff };
}

/** Of H.264, a sender gets one Baseline format, and a receiver also its High profiles. */
function listCapabilities(
  kind: string,
  names: string[],
  isReceiver = false,
): RTCRtpCapabilities["codecs"] {
  const codecs = (RTCRtpReceiver.getCapabilities(kind)?.codecs ?? []).filter(({ mimeType }) =>
    names.includes(mimeType.toLowerCase()),
  );
  const h264Formats = codecs
    .filter(({ mimeType }) => mimeType.toLowerCase() === "video/h264")
    .map((codec) => ({ codec, profile: readH264Profile(codec.sdpFmtpLine) }));
  const baselineFormats = h264Formats.filter(({ profile }) => profile?.idc === H264_BASELINE_IDC);
  const baseline =
    baselineFormats.find(({ profile }) => (profile?.flags ?? 0) & H264_CONSTRAINED_FLAG) ??
    baselineFormats[0];
  const unusedFormats = h264Formats.filter(
    (format) => format !== baseline && !(isReceiver && (format.profile?.idc ?? 0) >= H264_HIGH_IDC),
  );
  return codecs.filter((codec) => !unusedFormats.some((format) => format.codec === codec));
}

export function supportsVideoCodec(name: string): boolean {
  return VIDEO_CODECS.includes(name) && listCapabilities("video", [`video/${name}`]).length > 0;
}

/** Offering all of a browser's codecs for 11 senders would exceed the size limit of a message. */
function selectCodecs(transceiver: RTCRtpTransceiver, names: string[]): RTCRtpTransceiver {
  const { direction, receiver } = transceiver;
  transceiver.setCodecPreferences(
    listCapabilities(receiver.track.kind, names, direction === "recvonly"),
  );
  return transceiver;
}

function splitSections(sdp: string): string[] {
  return sdp.split(/(?=^m=)/m);
}

function addOpusParameter(section: string, parameter: string): string {
  const payloadType = /^a=rtpmap:(\d+) opus\//im.exec(section)?.[1];
  return section.replace(new RegExp(`^(a=fmtp:${payloadType} )(.*)`, "m"), (line, _, values) =>
    (values as string).split(";").includes(parameter) ? line : `${line};${parameter}`,
  );
}

/** Stops the transceivers whose keys are not among `keys`, and returns those keys. */
function stopOthers<Key>(transceivers: Map<Key, RTCRtpTransceiver>, keys: Key[]): Key[] {
  const removedKeys = [...transceivers.keys()].filter((key) => !keys.includes(key));
  for (const key of removedKeys) {
    transceivers.get(key)?.stop();
    transceivers.delete(key);
  }
  return removedKeys;
}

/** Unlike a timer, it is not throttled in a hidden tab. */
function waitForNextTask(): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((resolve) => (port1.onmessage = resolve)).finally(() => port1.close());
}

/** Keeps the transceivers of one RTCPeerConnection equal to the room's tracks. */
export class MediaConnection {
  readonly peerConnection: RTCPeerConnection;
  readonly receivers = new Map<RemoteTrack, RTCRtpTransceiver>();
  readonly senders = new Map<LocalTrackPublication, RTCRtpTransceiver>();
  /** A standby connection encodes nothing. */
  isSending = false;
  private readonly silentReceivers: RTCRtpTransceiver[];
  private readonly appliedEncodings = new WeakMap<RTCRtpSender, string>();
  // The layers that some member receives. All are sent without an entry.
  private readonly neededLayers = new WeakMap<LocalTrackPublication, boolean[] | undefined>();
  private readonly idleDetectors = new WeakMap<RTCRtpSender, IdleSourceDetector>();
  private trackIds = new Map<LocalTrackPublication, number[]>();
  private stoppedTransceiverCount = 0;
  private hasNewReceivers = false;
  // Since the last offer. Their sections are free for other tracks only after the next one's answer.
  private readonly stoppedTracks: RemoteTrack[] = [];
  private senderUpdate = Promise.resolve();
  // By the id of the statistics object.
  private byteCounts = new Map<string, { received: number; sent: number }>();

  constructor(
    private readonly host: MediaConnectionHost,
    turnServers: RTCIceServer[] = [],
  ) {
    const configuration = { ...host.options.rtcConfiguration };
    if (turnServers.length > 0)
      configuration.iceServers = [...(configuration.iceServers ?? []), ...turnServers];
    this.peerConnection = new RTCPeerConnection({ ...configuration, bundlePolicy: "max-bundle" });
    // These sections never end, so the first can carry the bundled transport. They also keep every
    // payload type from being unique to one track, to which Firefox would give any packet of that
    // type, whatever its MID and SSRC.
    this.silentReceivers = ["audio", "video"].map((kind) => this.addReceiver(kind));
  }

  /** Ends the delivery of the tracks that the room no longer wants, which needs no gateway. */
  stopUnusedReceivers(): void {
    this.stoppedTracks.push(...stopOthers(this.receivers, this.host.listRemoteTracks()));
  }

  /** Returns whether the change needs an offer. */
  updateTransceivers(): boolean {
    const { host, senders, receivers } = this;
    const publications = host.listPublications();
    this.trackIds = host.trackIdAllocator.assignIds(publications);
    const tracks = host.listRemoteTracks();
    const stoppedPublications = stopOthers(senders, publications);
    let isChanged = stoppedPublications.length > 0;
    this.stopUnusedReceivers();
    const stoppedTracks = this.stoppedTracks.splice(0);
    this.stoppedTransceiverCount += stoppedPublications.length + stoppedTracks.length;
    for (const publication of publications.filter((candidate) => !senders.has(candidate))) {
      // The section of a stopped sender is free only after the next answer.
      if (senders.size + stoppedPublications.length >= LIMITS.layers) break;
      senders.set(publication, this.addSender(publication));
      isChanged = true;
    }
    for (const track of tracks.filter((candidate) => !receivers.has(candidate))) {
      const sections = [...receivers.keys(), ...stoppedTracks].filter(
        ({ kind }) => kind === track.kind,
      );
      if (sections.length >= MAX_RECEIVERS_PER_KIND) continue;
      const transceiver = this.addReceiver(track.kind);
      host.options.configureReceiver?.(transceiver.receiver, track);
      receivers.set(track, transceiver);
      isChanged = this.hasNewReceivers = true;
    }
    return isChanged || stoppedTracks.length > 0;
  }

  /** Returns whether a new connection should replace this one, and then restarts the count. */
  takeRenewalRequest(): boolean {
    if (this.stoppedTransceiverCount < MAX_STOPPED_TRANSCEIVER_COUNT) return false;
    this.stoppedTransceiverCount = 0;
    return this.isFirefox();
  }

  setLayerDemand(demands: { mid: string; needed_layers: boolean[] }[]): void {
    for (const [publication, transceiver] of this.senders) {
      const demand = demands.find(({ mid }) => mid === transceiver.mid);
      this.neededLayers.set(publication, demand?.needed_layers);
    }
  }

  listEncodings(publication: LocalTrackPublication): RTCRtpEncodingParameters[] {
    const neededLayers = this.neededLayers.get(publication);
    return publication.listEncodings().map((encoding, layer) => ({
      ...encoding,
      active: encoding.active && (neededLayers?.[layer] ?? true),
    }));
  }

  /** Applies the publications' current tracks, limits and layers, which needs no offer. */
  updateSenders(): Promise<void> {
    // setParameters fails while another call is pending.
    return (this.senderUpdate = this.senderUpdate.then(async () => {
      await Promise.all(
        [...this.senders].map(([publication, { sender }]) =>
          this.updateSender(publication, sender),
        ),
      );
    }));
  }

  async createOffer(): Promise<BrowserMessage> {
    await this.setLocalOffer();
    const declareStereo = (section: string): string =>
      this.findPublication(section)?.stereo ? addOpusParameter(section, "sprop-stereo=1") : section;
    return {
      type: "offer",
      sdp: splitSections(this.peerConnection.localDescription?.sdp ?? "")
        .map(declareStereo)
        .join(""),
      publications: [...this.senders].map(([publication, { mid }]) => ({
        mid,
        label: publication.source,
        track_ids: this.trackIds.get(publication),
      })),
      subscriptions: [
        ...this.silentReceivers.map(({ mid }, index) => ({
          mid,
          member_id: NO_MEMBER_ID,
          track_id: index,
        })),
        ...[...this.receivers].map(([{ participant, id, source }, { mid }]) => ({
          mid,
          member_id: participant.memberId,
          track_id: id,
          // Otherwise the microphone could follow the screen instead of the camera.
          synchronized: source !== "screen" && source !== "screen_audio",
        })),
      ],
      // A transform precedes the jitter buffer, which discards the duplicates.
      accepts_duplicates: !this.host.options.configureReceiver,
    };
  }

  /** Chromium and Safari mix received Opus down to one channel unless their offer asks for two. */
  async setLocalOffer(): Promise<void> {
    const { sdp = "" } = await this.peerConnection.createOffer();
    const sections = splitSections(sdp).map((section) => addOpusParameter(section, "stereo=1"));
    await this.peerConnection.setLocalDescription({ type: "offer", sdp: sections.join("") });
  }

  /** Chromium activates every simulcast layer that an answer does not mark as paused. */
  setAnswer(answer: string): Promise<void> {
    const markPausedLayers = (section: string): string => {
      const publication = this.findPublication(section);
      const encodings = publication ? this.listEncodings(publication) : [];
      const markLayer = (_: string, rid: string): string =>
        encodings.some((encoding) => encoding.rid === rid && !encoding.active) ? `~${rid}` : rid;
      return section.replace(
        /^(a=simulcast:recv )(\S+)/m,
        (_, prefix: string, layers: string) => prefix + layers.replace(/~?(\w+)/g, markLayer),
      );
    };
    const sdp = this.isFirefox() ? answer : splitSections(answer).map(markPausedLayers).join("");
    return this.peerConnection.setRemoteDescription({ type: "answer", sdp });
  }

  /** Resolves once the receivers accept packets. */
  async applyAnswer(answer: RTCSessionDescriptionInit): Promise<void> {
    const { peerConnection } = this;
    await this.setAnswer(answer.sdp ?? "");
    if (!this.hasNewReceivers || !this.isFirefox()) return;
    // The next local description would not match `answer`, and another answer follows.
    if (this.stoppedTracks.length > 0) return;
    this.hasNewReceivers = false;
    // Firefox pairs audio and video for lip sync by the stream ids of the previous answer.
    await peerConnection.setLocalDescription();
    await peerConnection.setRemoteDescription(answer);
    // It starts the new receivers only when the current task ends.
    await waitForNextTask();
  }

  /**
   * Returns whether anything but ICE checks has arrived, and has left, since the previous call, and
   * the browser's estimate of its uplink in bits per second.
   */
  async readActivity(): Promise<{
    hasReceived: boolean;
    hasSent: boolean;
    hasSentMedia: boolean;
    uplinkEstimate: number;
  }> {
    const activity = { hasReceived: false, hasSent: false, hasSentMedia: false, uplinkEstimate: Infinity };
    const previousCounts = this.byteCounts;
    this.byteCounts = new Map();
    // It rejects if the connection closes meanwhile.
    const report = await this.peerConnection.getStats().catch(() => undefined);
    const layers: LayerStatistics[] = [];
    const sourceFrameCounts = new Map<string | undefined, number | undefined>();
    report?.forEach((entry: RTCIceCandidatePairStats & LayerStatistics & { frames?: number }) => {
      if (entry.type === "media-source") sourceFrameCounts.set(entry.id, entry.frames);
      if (entry.type === "outbound-rtp") layers.push(entry);
      // Firefox counts a datagram that the kernel has refused only for its stream.
      if (entry.type !== "candidate-pair" && entry.type !== "outbound-rtp") return;
      const counts = { received: entry.bytesReceived ?? 0, sent: entry.bytesSent ?? 0 };
      activity.hasReceived ||= counts.received > (previousCounts.get(entry.id)?.received ?? 0);
      const sentSize = counts.sent - (previousCounts.get(entry.id)?.sent ?? 0);
      activity.hasSent ||= sentSize > 0;
      activity.hasSentMedia ||= entry.type === "outbound-rtp" && sentSize >= MIN_MEDIA_SAMPLE_BYTES;
      activity.uplinkEstimate = entry.availableOutgoingBitrate ?? activity.uplinkEstimate;
      this.byteCounts.set(entry.id, counts);
    });
    for (const { mid, sender } of this.senders.values()) {
      if (sender.track?.kind !== "video") continue;
      const senderLayers = layers.filter((layer) => layer.mid === mid);
      const frameCount = sourceFrameCounts.get(senderLayers[0]?.mediaSourceId) ?? 0;
      if (this.idleDetectors.get(sender)?.addSample(senderLayers, frameCount))
        repeatLatestFrame(sender.track);
    }
    return activity;
  }

  private findPublication(section: string): LocalTrackPublication | undefined {
    const mid = /^a=mid:(\S+)/m.exec(section)?.[1];
    return [...this.senders].find(([, sender]) => sender.mid === mid)?.[0];
  }

  private isFirefox(): boolean {
    return this.peerConnection.localDescription?.sdp.includes("o=mozilla") ?? false;
  }

  private async updateSender(
    publication: LocalTrackPublication,
    sender: RTCRtpSender,
  ): Promise<void> {
    try {
      // The sender of an unpublished track stops only with the next offer.
      const isPublished = this.host.listPublications().includes(publication);
      const track = this.isSending && isPublished ? publication.track : null;
      if ((sender.track ?? null) !== track) await sender.replaceTrack(track);
      const encodings = this.listEncodings(publication);
      if (this.appliedEncodings.get(sender) === JSON.stringify(encodings)) return;
      this.appliedEncodings.set(sender, JSON.stringify(encodings));
      const parameters = sender.getParameters();
      encodings.forEach(({ active, maxBitrate }, index) => {
        Object.assign(parameters.encodings[index] ?? {}, { active, maxBitrate });
      });
      await sender.setParameters(parameters);
    } catch (error) {
      // The sender may have been stopped meanwhile.
      if (this.senders.has(publication)) throw error;
    }
  }

  private addSender(publication: LocalTrackPublication): RTCRtpTransceiver {
    const { track, videoCodec } = publication;
    this.neededLayers.delete(publication);
    const transceiver = this.peerConnection.addTransceiver(this.isSending ? track : track.kind, {
      direction: "sendonly",
      sendEncodings: publication.listEncodings(),
    });
    this.appliedEncodings.set(transceiver.sender, JSON.stringify(publication.listEncodings()));
    this.idleDetectors.set(transceiver.sender, new IdleSourceDetector());
    this.host.options.configureSender?.(transceiver.sender, publication);
    return selectCodecs(transceiver, this.listCodecs([videoCodec]));
  }

  private addReceiver(kind: string): RTCRtpTransceiver {
    const transceiver = this.peerConnection.addTransceiver(kind, { direction: "recvonly" });
    return selectCodecs(transceiver, this.listCodecs(VIDEO_CODECS));
  }

  private listCodecs(videoCodecs: string[]): string[] {
    // The gateway must read redundant audio, and a transform would encrypt its headers.
    const { configureSender, configureReceiver } = this.host.options;
    const redundancy = (configureSender ?? configureReceiver) ? [] : ["audio/red"];
    return [
      "audio/opus",
      ...redundancy,
      "video/rtx",
      ...videoCodecs.map((name) => `video/${name}`),
    ];
  }
}
