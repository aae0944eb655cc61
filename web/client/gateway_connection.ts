import type { LocalTrackPublication } from "./local_participant.js";
import { MediaConnection } from "./media_connection.js";
import { ListcastError } from "./protocol.js";
import type { BrowserMessage, GatewayMessage } from "./protocol.js";
import type { RemoteTrack } from "./remote_participant.js";

const HEARTBEAT_INTERVAL_MS = 100;

export interface GatewayConnectionHost {
  listPublications(): LocalTrackPublication[];
  listRemoteTracks(): RemoteTrack[];
  /** Returns how long `connection` may be silent. */
  getTimeoutMs(connection: GatewayConnection): number;
  /** An answer is passed on after it has been applied. */
  handleMessage(connection: GatewayConnection, message: GatewayMessage): void;
  /** Called once, unless `close` came first. */
  handleFailure(connection: GatewayConnection, error: ListcastError): void;
}

/** The signaling and media connections to one gateway. */
export class GatewayConnection {
  readonly media = new MediaConnection();
  private readonly socket: WebSocket;
  private readonly timer: number;
  private silenceMs = 0;
  private negotiation: "initial" | "pending" | "stable" | "closed" = "initial";

  constructor(
    public url: string,
    firstMessage: BrowserMessage,
    private readonly host: GatewayConnectionHost,
  ) {
    this.socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/signal`);
    this.socket.onopen = () => {
      this.sendMessage(firstMessage);
      this.negotiateTracks();
    };
    this.socket.onmessage = ({ data }: MessageEvent<string>) => {
      this.catchFailure(this.handleMessage(data));
    };
    this.socket.onclose = () => this.reportUnreachable("the WebSocket closed");
    const { peerConnection } = this.media;
    peerConnection.onconnectionstatechange = () => {
      if (peerConnection.connectionState !== "failed") return;
      const message = `gateway ${this.url}: ICE or DTLS failed`;
      this.reportFailure(new ListcastError("media_unreachable", message));
    };
    // Counting ticks instead of time keeps a stalled or throttled page from causing a timeout.
    this.timer = setInterval(() => {
      this.silenceMs += HEARTBEAT_INTERVAL_MS;
      const timeoutMs = host.getTimeoutMs(this);
      if (this.silenceMs > timeoutMs) this.reportUnreachable(`no message for ${timeoutMs} ms`);
    }, HEARTBEAT_INTERVAL_MS);
  }

  isConnected(): boolean {
    return this.media.peerConnection.connectionState === "connected";
  }

  startSending(): void {
    this.silenceMs = 0;
    this.catchFailure(this.media.startSending());
  }

  sendMessage(message: BrowserMessage): boolean {
    const isOpen = this.socket.readyState === WebSocket.OPEN;
    if (isOpen) this.socket.send(JSON.stringify(message));
    return isOpen;
  }

  /** Sends an offer if the tracks have changed, now or after the pending answer. */
  negotiateTracks(): void {
    if (this.negotiation === "pending" || this.socket.readyState !== WebSocket.OPEN) return;
    this.catchFailure(this.sendOffer());
  }

  close(): void {
    this.negotiation = "closed";
    clearInterval(this.timer);
    this.socket.close();
    this.media.peerConnection.close();
  }

  private async sendOffer(): Promise<void> {
    const { host, media } = this;
    const isChanged = media.updateTracks(host.listPublications(), host.listRemoteTracks());
    if (!isChanged && this.negotiation === "stable") return;
    this.negotiation = "pending";
    this.sendMessage(await media.createOffer());
  }

  private async handleMessage(text: string): Promise<void> {
    this.silenceMs = 0;
    const message = JSON.parse(text) as GatewayMessage;
    if (message.type === "error" && (message.fatal || message.request === "offer")) {
      throw new ListcastError(message.code, message.message);
    }
    if (message.type !== "answer") return this.host.handleMessage(this, message);
    await this.media.peerConnection.setRemoteDescription(message);
    if (this.negotiation === "closed") return;
    this.negotiation = "stable";
    this.host.handleMessage(this, message);
    this.negotiateTracks();
  }

  private catchFailure(operation: Promise<void>): void {
    operation.catch((error: unknown) => {
      const isKnown = error instanceof ListcastError;
      this.reportFailure(isKnown ? error : new ListcastError("invalid_sdp", String(error)));
    });
  }

  private reportUnreachable(cause: string): void {
    this.reportFailure(new ListcastError("unreachable", `gateway ${this.url}: ${cause}`));
  }

  private reportFailure(error: ListcastError): void {
    if (this.negotiation === "closed") return;
    this.close();
    this.host.handleFailure(this, error);
  }
}
