import { GatewayConnection } from "./gateway_connection.js";
import type { GatewayConnectionHost } from "./gateway_connection.js";
import { requestLeave, retryLeave } from "./leave.js";
import { FailoverPolicy } from "./liveness.js";
import { ListcastError } from "./protocol.js";
import type { BrowserMessage, Gateway, GatewayMessage } from "./protocol.js";
import { Ticker } from "./ticker.js";

const CONNECTION_TIMEOUT_MS = 5000;
// For a second WebSocket to the active gateway, before the others are tried.
const SAME_GATEWAY_TIMEOUT_MS = 1000;
// At 10% loss, TCP stalls for seconds. Media does not need it, but the state and the chat do.
const SIGNALING_TIMEOUT_MS = 15_000;
const MEDIA_WARNING_TIMEOUT_MS = 4000;
// The directory expires a member after this time.
const RECONNECTION_TIMEOUT_MS = 60_000;
const HEARTBEAT_INTERVAL_MS = 1000;
const STANDBY_RENEWAL_INTERVAL_MS = 20_000;
// The interval doubles once every gateway has failed twice more.
const MIN_RETRY_INTERVAL_MS = 250;
const MAX_RETRY_INTERVAL_MS = 1000;
const MAX_STANDBY_RETRY_INTERVAL_MS = 8000;
// The others are about the membership or the application's request, so every gateway would agree.
const RETRYABLE_CODES = [
  "unreachable",
  "media_unreachable",
  "negotiation_failed",
  "dtls_failed",
  "timeout",
  "draining",
  "gateway_full",
  "rate_limited",
  "internal_error",
  "invalid_record",
  "superseded",
];

export interface GatewaySessionHost extends Omit<
  GatewayConnectionHost,
  "getTimeMs" | "handleFailure"
> {
  /** Called repeatedly, once the session has joined. */
  handleHealth(hasMedia: boolean): void;
  /** The call continues. */
  handleWarning(error: ListcastError): void;
  handleEnd(error: ListcastError): void;
}

/** One stay in a call: an active gateway connection, a standby, and the moves between gateways. */
export class GatewaySession {
  active?: GatewayConnection;
  private standby?: GatewayConnection;
  private policy = new FailoverPolicy();
  private record?: string;
  private attemptCount = 0;
  private hasJoined = false;
  private hasHadMedia = false;
  private hasWarned = false;
  private isAskedToMove = false;
  private isClosed = false;
  private failureCount = 0;
  private lastError?: ListcastError;
  // When media last flowed, or else when the session joined.
  private mediaTimeMs = 0;
  private retryTimeMs = 0;
  private heartbeatTimeMs = 0;
  private standbyRenewalTimeMs = 0;
  private readonly ticker = new Ticker(() => this.handleTick());
  private readonly connectionHost: GatewayConnectionHost;

  /** `urls` are in the order of preference. A gateway that fails moves to their end. */
  constructor(
    private urls: string[],
    public token: string,
    private readonly host: GatewaySessionHost,
  ) {
    this.connectionHost = {
      ...host,
      getTimeMs: () => this.ticker.nowMs,
      handleMessage: (connection, message) => this.handleMessage(connection, message),
      handleFailure: (connection, error) => this.handleFailure(connection, error),
    };
    queueMicrotask(() => this.openConnections());
  }

  /** Brings the gateways up to date with the room, after the current task's further changes. */
  synchronize(): void {
    queueMicrotask(() =>
      [this.active, this.standby].forEach((connection) => connection?.synchronize()),
    );
  }

  /** Ends the session, and returns whether the directory has saved the end of the membership. */
  async leaveCall(): Promise<boolean> {
    const { active, standby, record } = this;
    const createRequest = (): BrowserMessage => ({
      type: "leave",
      record,
      attempt: ++this.attemptCount,
    });
    // A page that closes gets no second attempt, so one that doubts its gateway asks both.
    const needsStandby =
      record !== undefined && (active?.liveness.isSuspect(this.ticker.nowMs) ?? true);
    const attempts = [active, standby].flatMap((connection) => {
      if (connection?.isOpen() && (connection === active || needsStandby)) {
        return requestLeave(connection.releaseSocket(), createRequest());
      }
      connection?.close();
      return [];
    });
    this.active = this.standby = undefined;
    this.close();
    if ((await Promise.all(attempts)).includes(true)) return true;
    // A gateway cancels a join for which it has issued no record.
    return record !== undefined && retryLeave(this.urls, createRequest);
  }

  close(): void {
    this.isClosed = true;
    this.ticker.stop();
    this.active?.close();
    this.closeStandby();
    this.active = undefined;
  }

  private closeStandby(): void {
    this.standby?.close();
    this.standby = undefined;
  }

  private createJoinRequest(): BrowserMessage {
    const { record, token } = this;
    return record
      ? { type: "resume", record, attempt: ++this.attemptCount }
      : { type: "join", token };
  }

  private async handleTick(): Promise<void> {
    await Promise.all([this.active?.sampleTraffic(), this.standby?.sampleTraffic()]);
    this.checkTimeouts();
    this.applyPolicy();
    this.openConnections();
    this.reportHealth();
    if (this.ticker.nowMs < this.heartbeatTimeMs) return;
    this.heartbeatTimeMs = this.ticker.nowMs + HEARTBEAT_INTERVAL_MS;
    // Heartbeats must not pile up behind a stall.
    const isHeard =
      this.ticker.nowMs - (this.active?.liveness.messageTimeMs ?? 0) < HEARTBEAT_INTERVAL_MS;
    if (this.active?.isJoined && isHeard) this.active.sendMessage({ type: "heartbeat" });
  }

  private checkTimeouts(): void {
    const { active, standby } = this;
    const { nowMs } = this.ticker;
    if (standby) {
      const { mediaTimeMs, messageTimeMs } = standby.liveness;
      const isSecondSocket =
        standby.url === active?.url && !standby.isOpen() && this.urls.length > 1;
      const timeoutMs = isSecondSocket ? SAME_GATEWAY_TIMEOUT_MS : CONNECTION_TIMEOUT_MS;
      if (nowMs - Math.max(mediaTimeMs, messageTimeMs) >= timeoutMs) {
        standby.reportFailure("unreachable", `nothing has arrived for ${timeoutMs} ms`);
        this.retryTimeMs = nowMs;
      }
    }
    const timeoutMs = active?.isJoined ? SIGNALING_TIMEOUT_MS : CONNECTION_TIMEOUT_MS;
    if (active && nowMs - active.liveness.messageTimeMs >= timeoutMs) {
      active.reportFailure("unreachable", `no message has arrived for ${timeoutMs} ms`);
    }
  }

  private applyPolicy(): void {
    const { active, standby } = this;
    const { nowMs } = this.ticker;
    if (!active || !this.record) return;
    const action = this.policy.selectAction(nowMs, active.liveness, standby?.liveness);
    if (action === "use_standby") {
      active.reportFailure("media_unreachable", "no media arrives, while another connection works");
    } else if (action === "replace_standby") {
      if (standby) this.demoteUrl(standby.url);
      this.closeStandby();
      this.failureCount = this.retryTimeMs = 0;
      // The cause is probably at this end, and the gateway that has worked is the nearest.
      if (active.liveness.isEstablished) this.openStandby(active.url, this.record);
    } else if (this.isAskedToMove && standby?.liveness.hasMedia(nowMs)) {
      active.reportFailure("draining", "it has asked the browser to move");
    } else if (standby?.url === active.url && this.policy.suspicionTimeMs === undefined) {
      this.closeStandby();
    }
  }

  private reportHealth(): void {
    const { active } = this;
    const { nowMs } = this.ticker;
    if (!this.hasJoined || this.isClosed) return;
    if (active?.isJoined && active.liveness.hasMedia(nowMs)) {
      this.mediaTimeMs = nowMs;
      this.hasHadMedia = true;
      this.hasWarned = false;
      if (this.standby?.liveness.isEstablished) this.failureCount = 0;
      return this.host.handleHealth(true);
    }
    const outageMs = nowMs - this.mediaTimeMs;
    const isStarting = !this.hasHadMedia && outageMs < MEDIA_WARNING_TIMEOUT_MS;
    this.host.handleHealth(isStarting && (active?.isJoined ?? false));
    if (outageMs < MEDIA_WARNING_TIMEOUT_MS) return;
    const hasSignaling =
      active?.isJoined && nowMs - active.liveness.messageTimeMs < HEARTBEAT_INTERVAL_MS;
    const error = hasSignaling
      ? new ListcastError("media_unreachable", `gateway ${active.url} answers, but no media passes`)
      : (this.lastError ?? new ListcastError("unreachable", "no gateway answers"));
    if (outageMs >= RECONNECTION_TIMEOUT_MS) return this.host.handleEnd(error);
    if (hasSignaling && !this.hasWarned) this.host.handleWarning(error);
    this.hasWarned ||= Boolean(hasSignaling);
  }

  private openConnections(): void {
    const { active, record, urls } = this;
    if (this.isClosed || this.ticker.nowMs < this.retryTimeMs) return;
    const isSuspect = this.policy.suspicionTimeMs !== undefined;
    const url = urls.find((candidate) => isSuspect || candidate !== active?.url);
    if (url === undefined) return;
    if (!active) {
      const request = this.createJoinRequest();
      const connection = this.createConnection(url, request);
      if (connection instanceof ListcastError) return this.handleActiveFailure(connection);
      this.active = connection;
      connection.activate(request);
    } else if (record && !this.standby && (active.isJoined || isSuspect)) {
      this.openStandby(url, record);
    }
  }

  private openStandby(url: string, record: string): void {
    this.standbyRenewalTimeMs = this.ticker.nowMs + STANDBY_RENEWAL_INTERVAL_MS;
    const connection = this.createConnection(url, { type: "standby", record });
    if (connection instanceof ListcastError) this.scheduleRetry();
    else this.standby = connection;
  }

  private createConnection(
    url: string,
    request: BrowserMessage,
  ): GatewayConnection | ListcastError {
    try {
      return new GatewayConnection(url, request, this.connectionHost);
    } catch (error) {
      this.demoteUrl(url);
      return new ListcastError("unreachable", `gateway ${url}: ${String(error)}`);
    }
  }

  private demoteUrl(url: string): void {
    if (this.urls.includes(url)) this.urls = [...this.urls.filter((other) => other !== url), url];
  }

  private scheduleRetry(): void {
    const isUrgent = !this.active || this.policy.suspicionTimeMs !== undefined;
    const delayMs = Math.min(
      MIN_RETRY_INTERVAL_MS * 2 ** Math.floor(this.failureCount / this.urls.length / 2),
      isUrgent ? MAX_RETRY_INTERVAL_MS : MAX_STANDBY_RETRY_INTERVAL_MS,
    );
    this.retryTimeMs = this.ticker.nowMs + delayMs * (0.5 + Math.random());
  }

  private handleMessage(connection: GatewayConnection, message: GatewayMessage): void {
    if (connection !== this.active) return;
    if (message.type === "error" && ["draining", "isolated"].includes(message.code)) {
      this.isAskedToMove = true;
      return;
    }
    if (message.type === "joined") {
      if (!this.hasJoined) this.mediaTimeMs = this.ticker.nowMs;
      this.hasJoined = true;
      this.adoptGateways(connection, message.gateway, message.gateways);
    } else if (message.type === "resumption") {
      this.adoptRecord(message.record);
    }
    this.host.handleMessage(connection, message);
    if (message.type === "joined") this.reportHealth();
  }

  private adoptRecord(record: string): void {
    this.record = record;
    this.attemptCount = 0;
    const { nowMs } = this.ticker;
    if (
      nowMs >= this.standbyRenewalTimeMs &&
      this.standby?.sendMessage({ type: "standby", record })
    ) {
      this.standbyRenewalTimeMs = nowMs + STANDBY_RENEWAL_INTERVAL_MS;
    }
  }

  /** Prefers the gateways of the current site, in random order, and never gives up TLS. */
  private adoptGateways(connection: GatewayConnection, name: string, gateways: Gateway[]): void {
    const scheme = connection.url.startsWith("https:") ? "https:" : "http";
    const usableGateways = gateways.filter(({ url }) => url.startsWith(scheme));
    const current = gateways.find((gateway) => gateway.name === name);
    if (current?.url.startsWith(scheme)) connection.url = current.url;
    const otherUrls = usableGateways
      .map(({ url, site }) => ({ url, rank: Math.random() + (site === current?.site ? 0 : 1) }))
      .sort((first, second) => first.rank - second.rank)
      .map(({ url }) => url)
      .filter((url) => url !== connection.url);
    this.urls = [...otherUrls, connection.url];
  }

  private handleFailure(connection: GatewayConnection, error: ListcastError): void {
    this.demoteUrl(connection.url);
    if (connection === this.active) {
      // The standby's failures must not delay the replacement of a connection that has worked.
      if (connection.isJoined && connection.liveness.isEstablished) this.failureCount = 0;
      return this.handleActiveFailure(error);
    }
    this.standby = undefined;
    ++this.failureCount;
    this.scheduleRetry();
  }

  private handleActiveFailure(error: ListcastError): void {
    const { standby } = this;
    this.active = undefined;
    this.isAskedToMove = false;
    this.policy = new FailoverPolicy();
    this.lastError = error;
    if (error.code === "invalid_record") this.record = undefined;
    const hasTriedAll = ++this.failureCount >= this.urls.length;
    if (!RETRYABLE_CODES.includes(error.code) || (hasTriedAll && !this.hasJoined)) {
      return this.host.handleEnd(error);
    }
    if (this.record && standby) {
      this.active = standby;
      this.standby = undefined;
      standby.activate(this.createJoinRequest());
    } else {
      this.closeStandby();
      if (hasTriedAll && this.failureCount > 1) this.scheduleRetry();
      else this.retryTimeMs = 0;
      this.openConnections();
    }
    this.reportHealth();
  }
}
