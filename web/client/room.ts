import { Chat } from "./chat.js";
import type { TextReceipt } from "./chat.js";
import { DataMessages } from "./data_messages.js";
import type { DataOptions, DataReceipt, ReceivedData } from "./data_messages.js";
import { Emitter } from "./emitter.js";
import type { GatewayConnection } from "./gateway_connection.js";
import { GatewaySession } from "./gateway_session.js";
import type { Departure } from "./gateway_session.js";
import { LocalParticipant } from "./local_participant.js";
import type { LocalTrackPublication } from "./local_track.js";
import { MAX_RECEIVERS_PER_KIND } from "./media_connection.js";
import type { MediaOptions } from "./media_connection.js";
import { ProfileUpdates } from "./profile_updates.js";
import { checkText, EMPTY_PROFILE, LIMITS, ListcastError } from "./protocol.js";
import type {
  DesiredState,
  GatewayMessage,
  Grants,
  MutedSource,
  ParticipantDescription,
  Profile,
  QualityReport,
  Receipt,
  RoomState,
  TrackDescription,
} from "./protocol.js";
import { RemoteParticipant, RemoteTrack } from "./remote_participant.js";
import { TokenRefreshes } from "./token_refreshes.js";
import { TrackIdAllocator } from "./track_ids.js";

// Of the promise of `disconnect`. The leave itself is retried until it is saved.
const DISCONNECT_TIMEOUT_MS = 90_000;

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
  localTrackReplaced: [publication: LocalTrackPublication];
  participantMetadataChanged: [metadata: string, participant: RemoteParticipant];
  profileChanged: [profile: Profile, participant: Participant];
  mutedSourcesChanged: [sources: MutedSource[], participant: Participant];
  roomMetadataChanged: [metadata: string];
  grantsChanged: [grants: Grants];
  audioPlaybackChanged: [canPlayAudio: boolean];
  activeSpeakersChanged: [speakers: Participant[]];
  connectionQualityChanged: [report: QualityReport, participant: Participant];
  textReceived: [text: string, identity: string];
  dataReceived: [message: ReceivedData];
  /** A refreshed token was refused, no media passes, or the gateway is isolated. The call continues. */
  error: [error: ListcastError];
}

function normalizeUrl(url: string): string {
  const { protocol, host, pathname } = new URL(url);
  if (!/^(http|ws)s?:$/.test(protocol))
    throw new TypeError(`url "${url}" is not HTTP or WebSocket`);
  return `${protocol.replace("ws", "http")}//${host}${pathname.replace(/\/+$/, "")}`;
}

/** Returns the tracks to receive. Over the limit, every member's first tracks take precedence. */
function selectTracks(participants: RemoteParticipant[]): RemoteTrack[] {
  return ["audio", "video"].flatMap((kind) =>
    participants
      .filter(({ isSubscribed }) => isSubscribed)
      .flatMap(({ tracks }) =>
        [...tracks.values()]
          .filter((track) => track.kind === kind)
          .map((track, rank) => ({ track, rank })),
      )
      .sort((first, second) => first.rank - second.rank)
      .slice(0, MAX_RECEIVERS_PER_KIND)
      .map(({ track }) => track),
  );
}

/** One participant's view of one call. */
export class Room extends Emitter<RoomEvents> {
  name = "";
  /** As the backend has set it. */
  metadata = "";
  state: ConnectionState = "disconnected";
  /** The name of the gateway that carries the media. */
  gateway = "";
  /** False once the browser has refused to play audio without a user's gesture. See `startAudio`. */
  canPlayAudio = true;
  /** By identity. */
  readonly remoteParticipants = new Map<string, RemoteParticipant>();
  readonly localParticipant = new LocalParticipant({
    sendText: (text) => this.sendText(text),
    sendData: (payload, options) => this.sendData(payload, options),
    updateProfile: (update) => {
      this.requireSession("updateProfile");
      return this.profileUpdates.addUpdate(update);
    },
    findSender: (publication) => this.session?.memberConnection?.media.senders.get(publication)?.sender,
    handleStateChange: () => this.session?.synchronize(),
    handlePublicationChange: (publication, isPublished) => {
      this.session?.synchronize();
      this.emit(isPublished ? "localTrackPublished" : "localTrackUnpublished", publication);
    },
    handleTrackReplacement: (publication) => {
      this.session?.synchronize();
      this.emit("localTrackReplaced", publication);
    },
  });
  // By the call's name. They outlast a membership.
  private readonly leftSendersByCall = new Map<string, Set<string>>();
  private leftSenders = new Set<string>();
  private chat = new Chat();
  private data = this.createDataMessages();
  private readonly profileUpdates = new ProfileUpdates((message) =>
    this.joinedConnection?.sendMessage(message),
  );
  // The connection that has joined or resumed last.
  private joinedConnection?: GatewayConnection;
  private receipts: Receipt[] = [];
  private rosterVersion = 0;
  private tokenRefreshes = new TokenRefreshes();
  private session?: GatewaySession;
  // The unsaved ones of the last membership and of the attempts to connect since.
  private departures: Departure[] = [];
  // All that are still retried, also those of earlier calls.
  private readonly pendingDepartures = new Set<Departure>();
  // When a page's process is about to end, Firefox terminates one script at an arbitrary point. If
  // that is the first listener, the second repeats it.
  private readonly pageHideListeners = [0, 1].map(() => this.handlePageHide.bind(this));
  private handledPageHide?: Event;
  private completeJoin?: (error?: ListcastError) => void;

  constructor(private readonly options: MediaOptions = {}) {
    super();
  }

  /**
   * Resolves when the join is saved. Of several URLs, the first that works is used. After the error
   * `outcome_unknown`, the join may have taken effect, and the gateway undoes it.
   */
  async connect(url: string | string[], token: string): Promise<void> {
    if (this.session) throw new Error(`connect needs the state disconnected, not ${this.state}`);
    const urls = [...new Set([url].flat().map(normalizeUrl))];
    if (urls.length === 0) throw new TypeError("url is an empty list");
    this.session = new GatewaySession(urls, token, {
      options: this.options,
      trackIdAllocator: new TrackIdAllocator(),
      listPublications: () => [...this.localParticipant.trackPublications.values()],
      listRemoteTracks: () => selectTracks([...this.remoteParticipants.values()]),
      describeState: () => this.describeState(),
      listMessages: (sequence) => this.chat.listMessages(sequence),
      handleMessage: (connection, message) => this.handleMessage(connection, message),
      handleHealth: (hasMedia) => this.handleHealth(hasMedia),
      handleWarning: (error) => this.emit("error", error),
      handleEnd: (error) => this.endSession(error),
    });
    this.state = "connecting";
    // It also covers a leave that is pending, or that another listener of this event has started.
    this.pageHideListeners.forEach((listener) => addEventListener("pagehide", listener));
    const error = await new Promise<ListcastError | undefined>((resolve) => {
      this.completeJoin = resolve;
    });
    if (error) throw error;
  }

  /**
   * Leaves the call at once, and releases the devices that the room has opened. The promise tells
   * whether the leave was saved within 90 s. It is retried until it is, and a later call tells.
   */
  readonly disconnect = async (): Promise<boolean> => {
    this.endSession(new ListcastError("left", "the participant has left the call"));
    let timer: number | undefined;
    const results = await Promise.race([
      Promise.all(this.departures.map(({ isSaved }) => isSaved)),
      new Promise<boolean[]>((resolve) => {
        timer = setTimeout(() => resolve([false]), DISCONNECT_TIMEOUT_MS);
      }),
    ]);
    clearTimeout(timer);
    return results.every(Boolean);
  };

  /** Presents a new token for the same call and identity, now or after a reconnection. */
  refreshToken(token: string): void {
    if (!this.session) return;
    // To a gateway it means that no refresh is pending.
    if (!token) return this.emit("error", new ListcastError("invalid_token", "token is empty"));
    this.tokenRefreshes.addToken(checkText("token", token, LIMITS.tokenBytes));
    this.session.synchronize();
  }

  /** Plays the attached elements. Call it in a click handler if `canPlayAudio` is false. */
  async startAudio(): Promise<void> {
    const results = await Promise.all(this.listTracks().map((track) => track.playElements()));
    this.setCanPlayAudio(results.every(Boolean));
  }

  private handlePageHide(event: Event): void {
    if (event === this.handledPageHide) return;
    this.session?.sendBeacons();
    // The newest first, because a browser limits the bytes of beacons.
    [...this.pendingDepartures].reverse().forEach((departure) => departure.sendBeacons?.());
    this.handledPageHide = event;
    void this.disconnect();
  }

  private setCanPlayAudio(canPlayAudio: boolean): void {
    if (this.canPlayAudio !== canPlayAudio) this.emit("audioPlaybackChanged", canPlayAudio);
    this.canPlayAudio = canPlayAudio;
  }

  private listTracks(): RemoteTrack[] {
    return [...this.remoteParticipants.values()].flatMap(({ tracks }) => [...tracks.values()]);
  }

  private describeState(): DesiredState {
    const { metadata, trackPublications } = this.localParticipant;
    return {
      metadata,
      muted_labels: [...trackPublications.values()]
        .filter(({ isMuted }) => isMuted)
        .map(({ source }) => source),
      excluded_identities: [...this.leftSenders],
      members: [...this.remoteParticipants.values()].map((participant) =>
        participant.describeState(this.chat.getReceivedSequence(participant.memberId)),
      ),
      roster_version: this.rosterVersion,
      ...this.tokenRefreshes.describeState(),
    };
  }

  private requireSession(operation: string): GatewaySession {
    if (this.session && this.state !== "connecting") return this.session;
    throw new ListcastError(
      "not_connected",
      `${operation} needs a call, but the room is ${this.state}`,
    );
  }

  private createDataMessages(): DataMessages {
    return new DataMessages(
      (message) => !this.joinedConnection?.isCongested() && !!this.joinedConnection?.sendMessage(message),
    );
  }

  private sendData(payload: Uint8Array, options: DataOptions): Promise<DataReceipt> {
    this.requireSession("sendData");
    return this.data.addMessage(payload, options);
  }

  private sendText(text: string): Promise<TextReceipt> {
    const session = this.requireSession("sendText");
    const receipt = this.chat.addText(text, [...this.remoteParticipants.values()]);
    // The gateway does not repeat that a member receives no texts.
    this.receipts.forEach((known) => this.chat.applyReceipt(known));
    session.synchronize();
    return receipt;
  }

  private endSession(reason: ListcastError): void {
    const { session } = this;
    this.session = undefined;
    this.localParticipant.stopPublishing();
    if (!session) return;
    this.profileUpdates.failUpdates(reason);
    this.data.failMessages(reason);
    this.data = this.createDataMessages();
    this.joinedConnection = undefined;
    // A member that has only lost its media must not stay listed.
    const departure = session.leaveCall();
    this.departures.push(departure);
    this.pendingDepartures.add(departure);
    void departure.isSaved.then((isSaved) => {
      this.pendingDepartures.delete(departure);
      if (isSaved) this.departures = this.departures.filter((other) => other !== departure);
      if (!this.session && this.pendingDepartures.size === 0)
        this.pageHideListeners.forEach((listener) => removeEventListener("pagehide", listener));
    });
    this.state = "disconnected";
    this.updateParticipants([]);
    this.leftSenders = new Set();
    this.chat = new Chat();
    this.receipts = [];
    this.rosterVersion = 0;
    this.tokenRefreshes = new TokenRefreshes();
    this.localParticipant.quality = undefined;
    this.updateGrants({ publish: true, subscribe: true });
    this.updateRoomState(this.localParticipant, {});
    this.metadata = "";
    this.completeJoin?.(reason);
    this.emit("disconnected", reason);
  }

  private findParticipant(memberId: number): Participant | undefined {
    return [this.localParticipant, ...this.remoteParticipants.values()].find(
      (participant) => participant.memberId === memberId,
    );
  }

  private handleHealth(hasMedia: boolean): void {
    if (this.state !== (hasMedia ? "reconnecting" : "connected")) return;
    this.state = hasMedia ? "connected" : "reconnecting";
    this.emit(hasMedia ? "reconnected" : "reconnecting");
    for (const { memberId } of [this.localParticipant, ...this.remoteParticipants.values()]) {
      const quality = memberId === this.localParticipant.memberId && !hasMedia ? "lost" : "unknown";
      this.updateQuality({
        member_id: memberId,
        quality,
        loss: 0,
        lossy_hop: null,
        stalled_track_ids: [],
      });
    }
  }

  private handleMessage(connection: GatewayConnection, message: GatewayMessage): void {
    switch (message.type) {
      case "joined":
        this.name = message.call;
        this.leftSenders = this.leftSendersByCall.get(this.name) ?? this.leftSenders;
        this.leftSendersByCall.set(this.name, this.leftSenders);
        this.departures = [];
        this.gateway = message.gateway;
        this.localParticipant.identity = message.identity;
        this.localParticipant.memberId = message.member_id;
        this.joinedConnection = connection;
        this.data.restartConnection();
        this.profileUpdates.sendFirstUpdate();
        return this.adoptReceivers();
      case "answer":
        return this.adoptReceivers();
      // A resumed gateway starts from the roster in its record.
      case "grants":
        if (message.roster_version < this.rosterVersion) return;
        return this.updateGrants({
          publish: message.publish,
          subscribe: message.subscribe,
          ...("publish_data" in message && { publish_data: message.publish_data }),
        });
      case "participants":
        if (message.roster_version < this.rosterVersion) return;
        this.rosterVersion = message.roster_version;
        this.data.setMembers(message.participants.map(({ identity }) => identity), message.last_member_id);
        if (this.state === "connecting") {
          this.state = "connected";
          this.emit("connected");
        }
        this.updateRoomState(this.localParticipant, message);
        if (this.metadata !== (message.call_metadata ?? "")) {
          this.metadata = message.call_metadata ?? "";
          this.emit("roomMetadataChanged", this.metadata);
        }
        this.updateParticipants(message.participants);
        return this.completeJoin?.();
      case "speakers":
        return this.emit(
          "activeSpeakersChanged",
          message.member_ids.flatMap((memberId) => this.findParticipant(memberId) ?? []),
        );
      case "rotation":
        return this.listTracks()
          .find(
            ({ participant, id }) =>
              participant.memberId === message.member_id && id === message.track_id,
          )
          ?.setRotation(message.degrees);
      case "quality":
        if (this.state === "connected")
          message.members.forEach((report) => this.updateQuality(report));
        return;
      case "messages":
        for (const incoming of message.messages) {
          if (this.chat.acceptMessage(incoming))
            this.emit("textReceived", incoming.text, incoming.identity);
        }
        return this.session?.synchronize();
      case "data": {
        const received = this.data.acceptMessage(message);
        return received && this.emit("dataReceived", received);
      }
      case "data_result":
        return this.data.applyResult(message);
      case "profile_result": {
        const { error } = message;
        return this.profileUpdates.applyResult(error && new ListcastError(error.code, error.message));
      }
      case "receipts":
        this.receipts = message.receipts;
        return this.receipts.forEach((receipt) => this.chat.applyReceipt(receipt));
      case "token_result":
        this.tokenRefreshes.applyResult(message.token_version, message.accepted);
        return this.session?.synchronize();
      case "error":
        // A gateway of release 0.5.0 does not know these types.
        if (message.request === "update_profile")
          return this.profileUpdates.applyResult(new ListcastError(message.code, message.message));
        if (message.request === "data")
          this.data.failMessages(new ListcastError(message.code, message.message));
        return this.emit("error", new ListcastError(message.code, message.message));
    }
  }

  private updateGrants(grants: Grants): void {
    const { localParticipant } = this;
    if (JSON.stringify(grants) === JSON.stringify(localParticipant.grants)) return;
    localParticipant.grants = grants;
    if (!grants.publish) localParticipant.stopPublishing();
    this.emit("grantsChanged", grants);
  }

  private updateRoomState(participant: Participant, state: RoomState): void {
    const { profile = EMPTY_PROFILE, muted_sources: mutedSources = [] } = state;
    if (JSON.stringify(profile) !== JSON.stringify(participant.profile)) {
      participant.profile = profile;
      this.emit("profileChanged", profile, participant);
    }
    if (mutedSources.join() !== participant.mutedSources.join()) {
      participant.mutedSources = mutedSources;
      if (participant === this.localParticipant) participant.applyMutedSources();
      this.emit("mutedSourcesChanged", mutedSources, participant);
    }
  }

  private adoptReceivers(): void {
    const connection = this.session?.memberConnection;
    const selectedTracks = selectTracks([...this.remoteParticipants.values()]);
    for (const track of this.listTracks()) {
      const isSelected = selectedTracks.includes(track);
      const receiver = isSelected ? connection?.media.receivers.get(track)?.receiver : undefined;
      // A selected track without a receiver gets one with the next offer.
      if (!receiver && isSelected) continue;
      if (Boolean(receiver) !== Boolean(track.mediaStreamTrack)) {
        this.emit(receiver ? "trackSubscribed" : "trackUnsubscribed", track, track.participant);
      }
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
      this.chat.applyReceipt({ member_id: participant.memberId, sequence: null });
      this.emit("participantDisconnected", participant);
    }
    for (const description of descriptions) {
      const { member_id, identity, metadata, tracks, has_outdated_tracks } = description;
      let participant = this.remoteParticipants.get(identity);
      const keepsTracks = participant && has_outdated_tracks;
      if (!participant) {
        participant = new RemoteParticipant(member_id, identity, this.leftSenders, {
          handleStateChange: () => this.session?.synchronize(),
          handleSubscriptionChange: (sender) => {
            this.adoptReceivers();
            this.session?.synchronize();
            this.emit("subscriptionChanged", sender);
          },
        });
        participant.profile = description.profile ?? EMPTY_PROFILE;
        this.remoteParticipants.set(identity, participant);
        this.emit("participantConnected", participant);
      }
      if (metadata !== null && metadata !== participant.metadata) {
        participant.metadata = metadata;
        this.emit("participantMetadataChanged", metadata, participant);
      }
      this.updateRoomState(participant, description);
      if (!keepsTracks) this.updateTracks(participant, tracks);
    }
    this.session?.synchronize();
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
        const newTrack = new RemoteTrack(participant, description, () =>
          this.setCanPlayAudio(false),
        );
        participant.tracks.set(description.track_id, newTrack);
      } else if (track.isMuted !== description.muted) {
        track.isMuted = description.muted;
        this.emit(track.isMuted ? "trackMuted" : "trackUnmuted", track, participant);
      }
    }
  }
}
