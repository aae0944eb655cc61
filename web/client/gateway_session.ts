import { GatewayConnection } from "./gateway_connection.js";
import type { GatewayConnectionHost } from "./gateway_connection.js";
import { ListcastError } from "./protocol.js";
import type { BrowserMessage, Gateway, GatewayMessage } from "./protocol.js";

const FAILOVER_TIMEOUT_MS = 400;
const CONNECTION_TIMEOUT_MS = 5000;
// The directory expires a member after this time.
const RECONNECTION_TIMEOUT_MS = 60_000;
const RETRY_INTERVAL_MS = 1000;
// Signaling can succeed on every attempt while a firewall blocks all media.
const MAX_MEDIA_FAILURE_COUNT = 3;
const RETRYABLE_CODES = ["unreachable", "draining", "gateway_full", "invalid_record", "timeout"];

export interface GatewaySessionHost
  extends Pick<GatewayConnectionHost, "listPublications" | "listRemoteTracks" | "handleMessage"> {
  handleReconnecting(): void;
  handleEnd(error: ListcastError): void;
}

/** One stay in a call: an active gateway connection, a standby, and the moves between gateways. */
export class GatewaySession {
  private active?: GatewayConnection;
  private standby?: GatewayConnection;
  private record?: string;
  private attemptCount = 0;
  private hasJoined = false;
  private isJoined = false;
  private isDraining = false;
  private failureCount = 0;
  private mediaFailureCount = 0;
  private reconnectionDeadline = 0;
  private retryTimer?: number;
  private readonly connectionHost: GatewayConnectionHost;

  /** `urls` are in the order of preference. A gateway that fails moves to their end. */
  constructor(
    private urls: string[],
    public token: string,
    private readonly host: GatewaySessionHost,
  ) {
    this.connectionHost = {
      ...host,
      getTimeoutMs: (connection) => this.getTimeoutMs(connection),
      handleMessage: (connection, message) => this.handleMessage(connection, message),
      handleFailure: (connection, error) => this.handleFailure(connection, error),
    };
    this.openConnections();
  }

  sendMessage(message: BrowserMessage): boolean {
    return this.isJoined && (this.active?.sendMessage(message) ?? false);
  }

  negotiateTracks(): void {
    this.active?.negotiateTracks();
    this.standby?.negotiateTracks();
  }

  close(): void {
    clearTimeout(this.retryTimer);
    this.active?.sendMessage({ type: "leave" });
    this.active?.close();
    this.standby?.close();
  }

  private getTimeoutMs(connection: GatewayConnection): number {
    const hasStandby = this.standby?.isConnected() ?? false;
    if (connection === this.standby) return hasStandby ? Infinity : CONNECTION_TIMEOUT_MS;
    return this.isJoined && hasStandby ? FAILOVER_TIMEOUT_MS : CONNECTION_TIMEOUT_MS;
  }

  private createJoinMessage(): BrowserMessage {
    const { record, token } = this;
    if (!record) return { type: "join", token };
    return { type: "resume", record, attempt: ++this.attemptCount };
  }

  private openConnections(): void {
    const { record, connectionHost } = this;
    const url = this.urls.find((candidate) => candidate !== this.active?.url);
    if (url === undefined || this.retryTimer !== undefined) return;
    if (!this.active) {
      this.active = new GatewayConnection(url, this.createJoinMessage(), connectionHost);
      this.active.startSending();
    } else if (record && this.isJoined && !this.standby) {
      this.standby = new GatewayConnection(url, { type: "standby", record }, connectionHost);
    }
  }

  private scheduleRetry(delayMs: number): void {
    clearTimeout(this.retryTimer);
    this.retryTimer = setTimeout(
      () => {
        this.retryTimer = undefined;
        this.openConnections();
      },
      delayMs * (0.5 + Math.random()),
    );
  }

  private handleMessage(connection: GatewayConnection, message: GatewayMessage): void {
    if (connection !== this.active) return;
    if (connection.isConnected()) this.mediaFailureCount = 0;
    if (message.type === "joined") {
      this.isJoined = this.hasJoined = true;
      this.failureCount = 0;
      this.adoptGateways(connection, message.gateway, message.gateways);
      this.openConnections();
    } else if (message.type === "resumption") {
      this.record = message.record;
      this.attemptCount = 0;
      this.standby?.sendMessage({ type: "standby", record: message.record });
      this.openConnections();
    }
    if (message.type === "error" && message.code === "draining") this.isDraining = true;
    else this.host.handleMessage(connection, message);
    if (this.isDraining && this.standby?.isConnected()) {
      connection.close();
      this.handleFailure(connection, new ListcastError("draining", `${connection.url} drains`));
    }
  }

  /** Prefers the gateways of the current site, in random order. */
  private adoptGateways(connection: GatewayConnection, name: string, gateways: Gateway[]): void {
    const current = gateways.find((gateway) => gateway.name === name);
    connection.url = current?.url ?? connection.url;
    const urls = gateways
      .map(({ url, site }) => ({ url, rank: Math.random() + (site === current?.site ? 0 : 1) }))
      .sort((first, second) => first.rank - second.rank)
      .map(({ url }) => url);
    if (urls.length > 0) this.urls = urls;
  }

  private handleFailure(connection: GatewayConnection, error: ListcastError): void {
    this.urls = [...this.urls.filter((url) => url !== connection.url), connection.url];
    const { standby } = this;
    this.standby = undefined;
    if (connection === standby) return this.scheduleRetry(RETRY_INTERVAL_MS);

    const now = performance.now();
    if (this.isJoined) this.reconnectionDeadline = now + RECONNECTION_TIMEOUT_MS;
    if (error.code === "invalid_record") this.record = undefined;
    this.isJoined = this.isDraining = false;
    this.active = undefined;
    const hasTriedAll = ++this.failureCount >= this.urls.length;
    const isRetryable =
      error.code === "media_unreachable"
        ? ++this.mediaFailureCount < MAX_MEDIA_FAILURE_COUNT
        : RETRYABLE_CODES.includes(error.code);
    const canRetry =
      isRetryable && (this.hasJoined ? now < this.reconnectionDeadline : !hasTriedAll);
    if (canRetry && this.record && standby?.sendMessage(this.createJoinMessage())) {
      this.active = standby;
      standby.startSending();
    } else {
      standby?.close();
      if (!canRetry) return this.host.handleEnd(error);
      this.scheduleRetry(hasTriedAll ? RETRY_INTERVAL_MS : 0);
    }
    if (this.hasJoined) this.host.handleReconnecting();
  }
}
