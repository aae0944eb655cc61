import type { LocalTrackPublication } from "./local_participant.js";
import type { BrowserMessage } from "./protocol.js";
import type { RemoteTrack } from "./remote_participant.js";

const SIMULCAST_ENCODINGS: RTCRtpEncodingParameters[] = [
  { rid: "q", scaleResolutionDownBy: 4, maxBitrate: 150_000 },
  { rid: "h", scaleResolutionDownBy: 2, maxBitrate: 500_000 },
  { rid: "f", scaleResolutionDownBy: 1, maxBitrate: 1_500_000 },
];

/** Chromium omits the highest layers of a small picture, so those get fewer layers. */
function selectEncodings({ track, simulcast }: LocalTrackPublication): RTCRtpEncodingParameters[] {
  const { width = 0, height = 0 } = track.getSettings();
  if (!simulcast || width * height < 480 * 270) return [{}];
  return SIMULCAST_ENCODINGS.slice(width * height < 960 * 540 ? 1 : 0);
}

/** Offering all of a browser's codecs for 11 senders would exceed the size limit of a message. */
function selectCodecs(transceiver: RTCRtpTransceiver, videoCodecs: string[]): RTCRtpTransceiver {
  const types = ["audio/opus", "audio/red", "video/rtx", ...videoCodecs.map((name) => `video/${name}`)];
  const codecs = RTCRtpReceiver.getCapabilities(transceiver.receiver.track.kind)?.codecs ?? [];
  transceiver.setCodecPreferences(
    codecs.filter(({ mimeType, sdpFmtpLine = "" }) => {
      const type = mimeType.toLowerCase();
      const isBaseline = ["mode=1", "42e01f"].every((text) => sdpFmtpLine.includes(text));
      return types.includes(type) && (type !== "video/h264" || isBaseline);
    }),
  );
  return transceiver;
}

/** Keeps the transceivers of one RTCPeerConnection equal to the room's tracks. */
export class MediaConnection {
  readonly peerConnection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  readonly receivers = new Map<RemoteTrack, RTCRtpTransceiver>();
  readonly senders = new Map<LocalTrackPublication, RTCRtpTransceiver>();
  private isSending = false;

  constructor() {
    // The first section carries the bundled transport, so it is one that never ends.
    this.addReceiver("audio");
  }

  /** Returns whether the change needs an offer. */
  updateTracks(publications: LocalTrackPublication[], tracks: RemoteTrack[]): boolean {
    const hasNewSenders = this.updateTransceivers(this.senders, publications, (publication) =>
      this.addSender(publication),
    );
    const hasNewReceivers = this.updateTransceivers(this.receivers, tracks, ({ kind }) =>
      this.addReceiver(kind),
    );
    return hasNewSenders || hasNewReceivers;
  }

  async createOffer(): Promise<BrowserMessage> {
    await this.peerConnection.setLocalDescription();
    return {
      type: "offer",
      sdp: this.peerConnection.localDescription?.sdp ?? "",
      publications: [...this.senders].map(([{ source, isMuted }, { mid }]) => ({
        mid,
        label: source,
        muted: isMuted,
      })),
      subscriptions: [...this.receivers].map(([{ participant, id }, { mid }]) => ({
        mid,
        member_id: participant.memberId,
        track_id: id,
      })),
    };
  }

  /** A standby connection encodes nothing until this call. */
  async startSending(): Promise<void> {
    this.isSending = true;
    await Promise.all([...this.senders].map(([{ track }, { sender }]) => sender.replaceTrack(track)));
  }

  private addSender(publication: LocalTrackPublication): RTCRtpTransceiver {
    const { track, videoCodec } = publication;
    const transceiver = this.peerConnection.addTransceiver(this.isSending ? track : track.kind, {
      direction: "sendonly",
      sendEncodings: selectEncodings(publication),
    });
    return selectCodecs(transceiver, [videoCodec]);
  }

  private addReceiver(kind: string): RTCRtpTransceiver {
    const transceiver = this.peerConnection.addTransceiver(kind, { direction: "recvonly" });
    return selectCodecs(transceiver, ["vp8", "h264"]);
  }

  private updateTransceivers<Key>(
    transceivers: Map<Key, RTCRtpTransceiver>,
    keys: Key[],
    addTransceiver: (key: Key) => RTCRtpTransceiver,
  ): boolean {
    const removed = [...transceivers].filter(([key]) => !keys.includes(key));
    const added = keys.filter((key) => !transceivers.has(key));
    for (const [key, transceiver] of removed) {
      transceiver.stop();
      transceivers.delete(key);
    }
    for (const key of added) transceivers.set(key, addTransceiver(key));
    return removed.length + added.length > 0;
  }
}
