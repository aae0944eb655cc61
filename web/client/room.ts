import { Emitter } from "./emitter.js";
import type { GatewayConnection } from "./gateway_connection.js";
import { GatewaySession } from "./gateway_session.js";
import { LocalParticipant } from "./local_participant.js";
import type { LocalTrackPublication } from "./local_participant.js";
import { ListcastError } from "./protocol.js";
import type {
  BrowserMessage,
  GatewayMessage,
  ParticipantDescription,
  QualityReport,
  TrackDescription,
} from "./protocol.js";
import { RemoteParticipant, RemoteTrack } from "./remote_participant.js";

export type Participant = LocalParticipant | RemoteParticipant;
export type ConnectionState = "disconnected" | "connecting" | "connected" | "reconnecting";

export interface RoomEvents {
  connected: [];
  reconnecting: [];
  reconnected: [];
  disconnected: [reason: ListcastError];
  participantConnected: [participant: RemoteParticipant];
  participantDisconnected: [participant: RemoteParticipant];
  trackSubscribed: [track: RemoteTrack, participant: RemoteParticipant];
  trackUnsubscribed: [track: RemoteTrack, participant: RemoteParticipant];
  trackMuted: [track: RemoteTrack, participant: RemoteParticipant];
  trackUnmuted: [track: RemoteTrack, participant: RemoteParticipant];
  subscriptionChanged: [participant: RemoteParticipant];
  localTrackPublished: [publication: LocalTrackPublication];
  localTrackUnpublished: [publication: LocalTrackPublication];
  activeSpeakersChanged: [speakers: Participant[]];
  connectionQualityChanged: [report: QualityReport, participant: Participant];
  textReceived: [text: string, identity: string];
  /** The gateway refused one request. The call continues. */
  error: [error: ListcastError];
}

function normalizeUrl(url: string): string {
  const { protocol, host, pathname } = new URL(url);
  if (!/^(http|ws)s?:$/.test(protocol)) throw new TypeError(`url "${url}" is not HTTP or WebSocket`);
  return `${protocol.replace("ws", "http")}//${host}${pathname.replace(/\/+$/, "")}`;
}

/** One participant's view of one call. */
export class Room extends Emitter<RoomEvents> {
  name = "";
  state: ConnectionState = "disconnected";
  /** The name of the gateway that carries the media. */
  gateway = "";
  /** By identity. */
  readonly remoteParticipants = new Map<string, RemoteParticipant>();
  readonly localParticipant = new LocalParticipant({
    sendMessage: (message) => this.sendMessage(message),
    handlePublicationChange: (publication, isPublished) => {
      this.session?.negotiateTracks();
      this.emit(isPublished ? "localTrackPublished" : "localTrackUnpublished", publication);
    },
  });
  private readonly leftSenders = new Set<string>();
  // The sequence number of the last text, by member id. A resumption can repeat a text.
  private readonly textSequences = new Map<number, number>();
  private session?: GatewaySession;
  private completeJoin?: (error?: ListcastError) => void;

  /** Resolves when the join is saved. Of several URLs, the first that works is used. */
  async connect(url: string | string[], token: string): Promise<void> {
    if (this.session) throw new Error(`connect needs the state disconnected, not ${this.state}`);
    const urls = [url].flat().map(normalizeUrl);
    if (urls.length === 0) throw new TypeError("url is an empty list");
    this.session = new GatewaySession(urls, token, {
      listPublications: () => [...this.localParticipant.trackPublications.values()],
      listRemoteTracks: () =>
        [...this.remoteParticipants.values()].flatMap(({ tracks }) => [...tracks.values()]),
      handleMessage: (connection, message) => this.handleMessage(connection, message),
      handleReconnecting: () => {
        if (this.state === "connected") this.emit("reconnecting");
        this.state = "reconnecting";
      },
      handleEnd: (error) => this.endSession(error),
    });
    this.state = "connecting";
    addEventListener("pagehide", this.disconnect);
    const error = await new Promise<ListcastError | undefined>((resolve) => {
      this.completeJoin = resolve;
    });
    if (error) throw error;
  }

  /** Leaves the call, and releases the devices that the room has opened. */
  readonly disconnect = (): void => {
    this.endSession(new ListcastError("left", "the participant has left the call"));
  };

  refreshToken(token: string): void {
    if (this.session) this.session.token = token;
    this.sendMessage({ type: "refresh_token", token });
  }

  private sendMessage(message: BrowserMessage): boolean {
    return this.session?.sendMessage(message) ?? false;
  }

  private endSession(reason: ListcastError): void {
    const { session } = this;
    this.session = undefined;
    this.localParticipant.stopPublishing();
    if (!session) return;
    session.close();
    removeEventListener("pagehide", this.disconnect);
    this.state = "disconnected";
    this.updateParticipants([]);
    this.leftSenders.clear();
    this.textSequences.clear();
    this.completeJoin?.(reason);
    this.emit("disconnected", reason);
  }

  private findParticipant(memberId: number): Participant | undefined {
    return [this.localParticipant, ...this.remoteParticipants.values()].find(
      (participant) => participant.memberId === memberId,
    );
  }

  private handleMessage(connection: GatewayConnection, message: GatewayMessage): void {
    switch (message.type) {
      case "joined":
        this.name = message.call;
        this.gateway = message.gateway;
        this.localParticipant.identity = message.identity;
        this.localParticipant.memberId = message.member_id;
        this.emit(this.state === "connecting" ? "connected" : "reconnected");
        this.state = "connected";
        this.completeJoin?.();
        this.adoptReceivers(connection);
        return this.restoreSettings(connection);
      case "answer":
        this.adoptReceivers(connection);
        return this.restoreSettings(connection);
      case "participants":
        return this.updateParticipants(message.participants);
      case "speakers":
        return this.emit(
          "activeSpeakersChanged",
          message.member_ids.flatMap((memberId) => this.findParticipant(memberId) ?? []),
        );
      case "quality":
        return message.members.forEach((report) => this.updateQuality(report));
      case "message":
        if (message.sequence <= (this.textSequences.get(message.member_id) ?? -1)) return;
        this.textSequences.set(message.member_id, message.sequence);
        return this.emit("textReceived", message.text, message.identity);
      case "error":
        // A mute can precede the offer that publishes its track, and is repeated after the answer.
        if (message.request === "mute") return;
        return this.emit("error", new ListcastError(message.code, message.message));
    }
  }

  private restoreSettings(connection: GatewayConnection): void {
    for (const publication of this.localParticipant.trackPublications.values()) {
      if (!connection.media.senders.has(publication)) continue;
      this.localParticipant.setMuted(publication.source, publication.isMuted);
    }
    for (const participant of this.remoteParticipants.values()) participant.applySettings();
  }

  private adoptReceivers(connection: GatewayConnection): void {
    for (const [track, { receiver }] of connection.media.receivers) {
      if (track.participant.tracks.get(track.id) !== track) continue;
      if (!track.mediaStreamTrack) this.emit("trackSubscribed", track, track.participant);
      track.setReceiver(receiver);
    }
  }

  private updateQuality(report: QualityReport): void {
    const participant = this.findParticipant(report.member_id);
    if (!participant || JSON.stringify(participant.quality) === JSON.stringify(report)) return;
    participant.quality = report;
    this.emit("connectionQualityChanged", report, participant);
  }

  private updateParticipants(descriptions: ParticipantDescription[]): void {
    for (const participant of this.remoteParticipants.values()) {
      if (descriptions.some(({ member_id }) => member_id === participant.memberId)) continue;
      this.updateTracks(participant, []);
      this.remoteParticipants.delete(participant.identity);
      this.emit("participantDisconnected", participant);
    }
    for (const { member_id, identity, tracks } of descriptions) {
      let participant = this.remoteParticipants.get(identity);
      if (!participant) {
        participant = new RemoteParticipant(member_id, identity, this.leftSenders, {
          sendMessage: (message) => this.sendMessage(message),
          handleSubscriptionChange: (sender) => this.emit("subscriptionChanged", sender),
        });
        this.remoteParticipants.set(identity, participant);
        this.emit("participantConnected", participant);
      }
      this.updateTracks(participant, tracks);
    }
    this.session?.negotiateTracks();
  }

  private updateTracks(participant: RemoteParticipant, descriptions: TrackDescription[]): void {
    for (const track of participant.tracks.values()) {
      if (descriptions.some((description) => track.matchesDescription(description))) continue;
      participant.tracks.delete(track.id);
      if (track.mediaStreamTrack) this.emit("trackUnsubscribed", track, participant);
    }
    for (const description of descriptions) {
      const track = participant.tracks.get(description.track_id);
      if (!track) {
        participant.tracks.set(description.track_id, new RemoteTrack(participant, description));
      } else if (track.isMuted !== description.muted) {
        track.isMuted = description.muted;
        this.emit(track.isMuted ? "trackMuted" : "trackUnmuted", track, participant);
      }
    }
  }
}
