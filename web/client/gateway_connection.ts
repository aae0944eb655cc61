import { JOIN_CANCELLATION } from "./leave.js";
import { Liveness } from "./liveness.js";
import type { LocalTrackPublication } from "./local_track.js";
import { MediaConnection } from "./media_connection.js";
import type { MediaConnectionHost } from "./media_connection.js";
import { ListcastError, serializeMessage } from "./protocol.js";
import type {
  BrowserMessage,
  DesiredState,
  GatewayMessage,
  JoinParameters,
  OutgoingMessage,
} from "./protocol.js";
import { CONNECTION_TIMEOUT_MS, SocketRace } from "./socket_race.js";
import type { Candidates } from "./socket_race.js";
import { MAX_TICK_DURATION_MS } from "./ticker.js";
import { UplinkProber } from "./uplink_prober.js";

// A gateway sends heartbeats as soon as it has a join. The time that the socket took to open is added.
const SHORT_JOIN_TIMEOUT_MS = 1000;
// For this long, a change of the receivers waits for the pending answer.
const ANSWER_TIMEOUT_MS = 1000;
const MAX_BUFFERED_BYTES = 64 * 1024;
// With these the directory orders the page's joins, whichever gateways pass them on and when.
const PAGE_ID = 1 + Math.floor(Math.random() * (2 ** 32 - 1));
let joinCount = 0;

export interface GatewayConnectionHost extends MediaConnectionHost {
  describeState(): DesiredState;
  /** Returns the texts to send after `sequence`. */
  listMessages(sequence: number): OutgoingMessage[];
  getTimeMs(): number;
  /** An answer is passed on after it has been applied. */
  handleMessage(connection: GatewayConnection, message: GatewayMessage): void;
  /** As in `SocketRaceHost`. */
  handleSkip(url: string, hasFailed: boolean): void;
  /** Called once, unless `close` came first. */
  handleFailure(connection: GatewayConnection, error: ListcastError): void;
}

/**
 * The signaling and media connections to one gateway. At most one offer and one state await their
 * answers, so the gateway paces both, and changes in between are merged.
 */
export class GatewayConnection {
  readonly media: MediaConnection;
  readonly liveness: Liveness;
  /** Whether the gateway has made this connection the member. */
  isJoined = false;
  hasSentRequest = false;
  /** Whether the gateway has answered an offer. */
  hasAnswer = false;
  /** The join that was sent, until the gateway has issued a record or has ended it. */
  openJoin?: JoinParameters;
  /** How long to wait before another request, if the gateway has refused this one for its load. */
  retryDelayMs?: number;
  /** Whether its error `removed` was a kick or the end of the call, and no expiry. */
  isRemovedByBackend = false;
  /** The gateway's URL. Until the socket opens, it is that of the first candidate. */
  url: string;
  /** Whether another gateway gets the join if this one stays silent for about a second. */
  hasShortTimeout = false;
  private openDurationMs = 0;
  private readonly race: SocketRace;
  // Absent until it has opened.
  private socket?: WebSocket;
  private abandonSample?: () => void;
  private readonly prober = new UplinkProber();
  private isActive = false;
  private negotiation: "initial" | "pending" | "stable" | "closed" = "initial";
  private offerTimeMs = 0;
  private stateVersion = 0;
  private appliedVersion = 0;
  private sentState = "";
  private sentSequence = 0;
  // The gateway forwards a track once it has answered its offer, and applied a state that unmutes it.
  private answeredPublications: LocalTrackPublication[] = [];
  private mutedLabels = { sent: [] as string[], applied: [] as string[] };

  /** Throws a DOMException if the page may not connect to the first URL, or has too many connections. */
  constructor(
    candidates: Candidates,
    private firstMessage: BrowserMessage,
    private readonly host: GatewayConnectionHost,
    turnServers: RTCIceServer[],
  ) {
    this.url = candidates.urls[0] ?? "";
    this.race = new SocketRace(candidates, {
      getTimeMs: () => host.getTimeMs(),
      handleOpen: (url, socket, durationMs) => this.adoptSocket(url, socket, durationMs),
      handleSkip: (url, hasFailed) => host.handleSkip(url, hasFailed),
      handleFailure: (url, cause) => {
        this.url = url;
        this.reportFailure("unreachable", cause);
      },
    });
    try {
      this.media = new MediaConnection(host, turnServers);
    } catch (error) {
      this.negotiation = "closed";
      this.race.close();
      throw error;
    }
    this.liveness = new Liveness(host.getTimeMs());
    const { peerConnection } = this.media;
    peerConnection.onconnectionstatechange = () => {
      const state = peerConnection.connectionState;
      if (state === "failed") this.reportFailure("media_unreachable", "ICE or DTLS failed");
      if (state !== "connected" || this.liveness.isEstablished) return;
      this.liveness.isEstablished = true;
      this.liveness.mediaTimeMs = host.getTimeMs();
    };
  }

  isOpen(): boolean {
    return this.socket?.readyState === WebSocket.OPEN;
  }

  /** Whether a further batch of data would delay the signaling. */
  isCongested(): boolean {
    return (this.socket?.bufferedAmount ?? 0) > MAX_BUFFERED_BYTES;
  }

  /** Whether no offer is pending. */
  isNegotiated(): boolean {
    return this.negotiation === "stable";
  }

  /** Whether the gateway has yet to confirm an unmuted track, which nobody receives until then. */
  hasPendingTrack(): boolean {
    const isConfirmed = (publication: LocalTrackPublication): boolean =>
      this.answeredPublications.includes(publication) &&
      !this.mutedLabels.applied.includes(publication.source);
    return !this.host.listPublications().every((publication) => publication.isMuted || isConfirmed(publication));
  }

  /** Gives the senders their tracks, or takes those away. */
  setSending(isSending: boolean): void {
    this.media.isSending = isSending;
    if (this.negotiation !== "closed") this.catchFailure(this.media.updateSenders());
  }

  /** Applies those changes of the room's tracks that need no gateway. */
  updateMedia(): void {
    this.media.stopUnusedReceivers();
    this.catchFailure(this.media.updateSenders());
  }

  /** Sends `request`, a join or a resumption, and from then on the state. */
  activate(request: BrowserMessage): void {
    if (!this.sendMessage(request)) this.firstMessage = request;
    this.isActive = true;
    this.liveness.messageTimeMs = this.host.getTimeMs();
    this.synchronize();
  }

  sendMessage(message: BrowserMessage): boolean {
    if (this.isOpen()) this.socket?.send(serializeMessage(message));
    return this.isOpen();
  }

  /** Sends whatever differs from the room's state and tracks, now or after the pending answer. */
  synchronize(): void {
    if (!this.isOpen() || this.negotiation === "closed") return;
    if (this.isActive && this.appliedVersion === this.stateVersion) this.sendState();
    if (this.negotiation !== "pending") this.catchFailure(this.sendOffer());
    this.catchFailure(this.media.updateSenders());
  }

  /** How long the gateway may be silent between the opening of the socket and `joined`. */
  getJoinTimeoutMs(): number {
    const shortTimeoutMs = SHORT_JOIN_TIMEOUT_MS + this.openDurationMs;
    return Math.min(this.hasShortTimeout ? shortTimeoutMs : Infinity, CONNECTION_TIMEOUT_MS);
  }

  /** Also stops the tracks of a sender that the room has left, while the WebSocket stalls. */
  handleTick(): void {
    this.race.handleTick();
    const isOverdue = this.host.getTimeMs() - this.offerTimeMs >= ANSWER_TIMEOUT_MS;
    if (this.negotiation !== "closed" && isOverdue) this.media.stopUnusedReceivers();
  }

  async sampleTraffic(): Promise<void> {
    // Firefox never settles a getStats() that is pending when its connection closes.
    await new Promise<void>((resolve, reject) => {
      this.abandonSample = resolve;
      this.readSample().then(resolve, reject);
    });
  }

  private async readSample(): Promise<void> {
    const { hasReceived, hasSent, hasSentMedia, uplinkEstimate } = await this.media.readActivity();
    this.liveness.addSample(this.host.getTimeMs(), hasReceived, hasSent, hasSentMedia);
    if (this.isActive && this.negotiation === "stable")
      this.catchFailure(this.probeUplink(uplinkEstimate));
  }

  /** Ends the media and all events, and leaves the socket to the caller. */
  releaseSocket(): WebSocket | undefined {
    this.negotiation = "closed";
    this.race.close();
    const { socket } = this;
    this.socket = undefined;
    if (socket) socket.onmessage = socket.onclose = null;
    this.media.peerConnection.close();
    this.abandonSample?.();
    return socket;
  }

  close(): void {
    this.releaseSocket()?.close();
  }

  reportFailure(code: string, cause: string): void {
    if (this.negotiation === "closed") return;
    // The gateway keeps a member whose record it has sent, although that may never have arrived.
    if (this.openJoin) this.sendMessage(JOIN_CANCELLATION);
    this.close();
    this.host.handleFailure(this, new ListcastError(code, `gateway ${this.url}: ${cause}`));
  }

  private adoptSocket(url: string, socket: WebSocket, openDurationMs: number): void {
    this.url = url;
    this.socket = socket;
    this.openDurationMs = openDurationMs;
    this.liveness.messageTimeMs = this.host.getTimeMs();
    socket.onmessage = ({ data }: MessageEvent<string>) => {
      this.catchFailure(this.handleMessage(data));
    };
    socket.onclose = () => this.reportFailure("unreachable", "the WebSocket closed");
    if (this.firstMessage.type === "join") {
      // TCP can deliver a join after the session has abandoned it and joined elsewhere.
      this.firstMessage.timeout_ms = Math.floor(this.getJoinTimeoutMs()) - MAX_TICK_DURATION_MS;
      this.openJoin = this.firstMessage;
      this.firstMessage.page_id = PAGE_ID;
      this.firstMessage.join_count = ++joinCount;
    }
    this.hasSentRequest = this.sendMessage(this.firstMessage);
    this.synchronize();
  }

  private sendState(): void {
    const state = this.host.describeState();
    const messages = this.host.listMessages(this.sentSequence);
    const stateText = JSON.stringify(state);
    if (stateText === this.sentState && messages.length === 0) return;
    this.sentState = stateText;
    this.mutedLabels.sent = state.muted_labels;
    this.sentSequence = messages[messages.length - 1]?.sequence ?? this.sentSequence;
    this.sendMessage({ type: "state", version: ++this.stateVersion, ...state, messages });
  }

  private async sendOffer(): Promise<void> {
    if (!this.media.updateTransceivers() && this.negotiation === "stable") return;
    this.negotiation = "pending";
    this.offerTimeMs = this.host.getTimeMs();
    this.sendMessage(await this.media.createOffer());
  }

  private async probeUplink(estimate: number): Promise<void> {
    const nowMs = this.host.getTimeMs();
    const encodings = [...this.media.senders.keys()]
      .filter(({ track, isMuted }) => track.kind === "video" && !isMuted)
      .flatMap((publication) => this.media.listEncodings(publication));
    if (!this.prober.isProbeDue(nowMs, estimate, encodings)) return;
    this.negotiation = "pending";
    this.offerTimeMs = nowMs;
    await this.prober.startProbe(nowMs, this.media);
    this.finishNegotiation();
    this.synchronize();
  }

  /** Returns false if the connection has closed meanwhile. */
  private finishNegotiation(): boolean {
    if (this.negotiation !== "closed") this.negotiation = "stable";
    return this.negotiation === "stable";
  }

  private async handleMessage(text: string): Promise<void> {
    const nowMs = (this.liveness.messageTimeMs = this.host.getTimeMs());
    const message = JSON.parse(text) as GatewayMessage;
    if (["resumption", "redirect"].includes(message.type) || ("fatal" in message && message.fatal))
      this.openJoin = undefined;
    if (
      message.type === "error" &&
      (message.fatal || ["offer", "state"].includes(message.request ?? ""))
    ) {
      this.retryDelayMs = message.retry_after_ms;
      this.isRemovedByBackend = message.by_backend ?? false;
      return this.reportFailure(message.code, message.message);
    }
    if (message.type === "heartbeat") {
      this.liveness.addHealthReport(nowMs, message.health);
      if (this.isActive) this.liveness.addHeartbeat(nowMs, message.silence_ms);
    }
    if (message.type === "joined") this.isJoined = true;
    if (message.type === "confirm_join") this.sendMessage({ type: "join_confirmation" });
    if (message.type === "state_applied") {
      this.appliedVersion = message.version;
      this.mutedLabels.applied = this.mutedLabels.sent;
    }
    if (message.type === "layer_demand") {
      this.media.setLayerDemand(message.publications);
      return this.catchFailure(this.media.updateSenders());
    }
    if (message.type === "answer") {
      this.hasAnswer = true;
      await this.media.applyAnswer(message);
      if (!this.finishNegotiation()) return;
      this.answeredPublications = [...this.media.senders.keys()];
      this.sendMessage({ type: "answer_applied" });
    }
    this.host.handleMessage(this, message);
    if (message.type === "answer" || message.type === "state_applied") this.synchronize();
  }

  private catchFailure(operation: Promise<void>): void {
    operation.catch((error: unknown) => this.reportFailure("negotiation_failed", String(error)));
  }
}
