import { Failback } from "./failback.js";
import { GatewayConnection } from "./gateway_connection.js";
import type { GatewayConnectionHost } from "./gateway_connection.js";
import { GatewayList } from "./gateway_list.js";
import { HealthComparison } from "./health_comparison.js";
import { Isolation } from "./isolation.js";
import { JoinAttempts } from "./join_attempts.js";
import { cancelJoin, Leave, sendLeaveBeacons } from "./leave.js";
import { FailoverPolicy } from "./liveness.js";
import { MoveDamper } from "./move_damper.js";
import { MoveStateMachine } from "./move_state_machine.js";
import { PartitionSearch } from "./partition_search.js";
import { ListcastError } from "./protocol.js";
import type { BrowserMessage, GatewayMessage, JoinParameters } from "./protocol.js";
import { CONNECTION_TIMEOUT_MS } from "./socket_race.js";
import type { Candidates } from "./socket_race.js";
import { StandbySearch } from "./standby_search.js";
import { Ticker } from "./ticker.js";

// The head start of each gateway over the next: for a join, and while the call has no media.
const JOIN_STAGGER_MS = 400;
const URGENT_STAGGER_MS = 200;
// At 10% loss, TCP stalls for seconds. Media does not need it, but the state and the chat do.
const SIGNALING_TIMEOUT_MS = 15_000;
// The same while a track waits for an answer. With the move, its first packet leaves within 5 s.
const PUBLICATION_TIMEOUT_MS = 4000;
const MEDIA_WARNING_TIMEOUT_MS = 4000;
// The directory expires a member after this time.
const RECONNECTION_TIMEOUT_MS = 60_000;
// A younger record is refused only by a gateway whose keys or clock differ from the others'.
const MIN_RECORD_LIFETIME_MS = 90_000;
const HEARTBEAT_INTERVAL_MS = 1000;
// Within so many intervals, a page that wakes has read the messages that waited in its socket.
const MAX_READ_INTERVAL_COUNT = 5;
const STANDBY_RENEWAL_INTERVAL_MS = 20_000;
// The interval doubles once every gateway has failed twice more. For a standby that is not urgent,
// at most MAX_ROUND_SIZE gateways count.
const MAX_ROUND_SIZE = 2;
const MIN_RETRY_INTERVAL_MS = 250;
const MAX_RETRY_INTERVAL_MS = 1000;
const MAX_STANDBY_RETRY_INTERVAL_MS = 8000;
// The pages of a failed gateway replace their standbys at random times within it.
const STANDBY_JITTER_MS = 1000;
// The same if the other connection is in another site, since the whole site may have failed.
const REMOTE_STANDBY_JITTER_MS = 4000;
// Exceeds the retry interval. A near gateway that refuses would otherwise win each race.
const DRAIN_RETRY_DELAY_MS = 2000;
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
  "directory_unavailable",
  "outcome_unknown",
];
// They are about the connection that sends them. The others are for the room.
const CONNECTION_MESSAGE_TYPES = ["resumption", "gateways", "handover_ready", "partitioned", "reachable"];
// They say nothing about the other gateways of the site.
const GATEWAY_CODES = ["draining", "gateway_full", "superseded"];

/** The end of a session. */
export interface Departure {
  /** Whether the directory has saved that the browser is no member. */
  isSaved: Promise<boolean>;
  sendBeacons?(): void;
}

export interface GatewaySessionHost extends Omit<
  GatewayConnectionHost,
  "getTimeMs" | "handleSkip" | "handleFailure"
> {
  /** Called repeatedly, once the session has joined. */
  handleHealth(hasMedia: boolean): void;
  /** The call continues. */
  handleWarning(error: ListcastError): void;
  handleEnd(error: ListcastError): void;
}

/**
 * One membership: an active gateway connection, a standby, and the moves between gateways. It never
 * joins again, because the room's member ids and texts, and a removal, belong to that membership.
 */
export class GatewaySession {
  private readonly move = new MoveStateMachine();
  private standby?: GatewayConnection;
  private policy = new FailoverPolicy();
  private readonly damper = new MoveDamper();
  private isolation = new Isolation();
  private partitionSearch?: PartitionSearch;
  private readonly healthComparison = new HealthComparison();
  private readonly failback: Failback;
  private standbySearch: StandbySearch;
  // Opened because the active connection was suspect, at whichever gateway answered first.
  private provisionalStandby?: GatewayConnection;
  private activeName = "";
  // Alternates after each useless standby, since a balancer's hash can map all names to one gateway.
  private omitsNames = false;
  // A new connection to this gateway replaces the active one as soon as it has media.
  private targetUrl?: string;
  // The latest join whose connection has failed before the gateway's final answer.
  private abandonedJoin?: JoinParameters;
  // The session has joined once it has one.
  private record?: string;
  // On the wall clock, which also runs while the computer is suspended.
  private recordTime = 0;
  // The wall times of the latest heartbeat intervals, the oldest first.
  private intervalTimes: number[] = [];
  private attemptCount = 0;
  private turnServers: RTCIceServer[] = [];
  // Each connection would otherwise occupy a port of a TURN server, which few browsers need.
  private needsTurn = false;
  // What the active connection has received before the first record.
  private earlyMessages: GatewayMessage[] = [];
  // What the active connection has announced before the error that ends its join.
  private announcement?: GatewayMessage & { type: "gateways" };
  private isRemoved = false;
  private hasHadMedia = false;
  private hasWarned = false;
  private isDraining = false;
  private isClosed = false;
  private failureCount = 0;
  private lastError?: ListcastError;
  // When media last flowed, or else when the session joined.
  private mediaTimeMs = 0;
  // When the active gateway was last silent on its WebSocket.
  private signalingLossTimeMs = 0;
  private retryTimeMs = 0;
  // Until then, only an urgent standby is opened.
  private standbyTimeMs = 0;
  private heartbeatTimeMs = 0;
  private standbyRenewalTimeMs = 0;
  private readonly ticker = new Ticker(() => this.handleTick());
  private readonly connectionHost: GatewayConnectionHost;
  private readonly gateways: GatewayList;
  private readonly joinAttempts: JoinAttempts;

  /** `joinUrls` are in the order of preference. */
  constructor(
    private readonly joinUrls: string[],
    private readonly token: string,
    private readonly host: GatewaySessionHost,
  ) {
    this.gateways = new GatewayList(joinUrls, () => this.ticker.nowMs);
    this.failback = new Failback(this.gateways);
    this.standbySearch = new StandbySearch(this.gateways);
    this.joinAttempts = new JoinAttempts(this.gateways, () => this.ticker.nowMs);
    this.connectionHost = {
      ...host,
      getTimeMs: () => this.ticker.nowMs,
      handleMessage: (connection, message) => this.handleMessage(connection, message),
      handleSkip: (url, hasFailed) => {
        this.gateways.addFailure(url);
        if (hasFailed && !this.record) this.gateways.removeGateway(url);
      },
      handleFailure: (connection, error) => this.handleFailure(connection, error),
    };
    queueMicrotask(() => this.openConnections());
  }

  get active(): GatewayConnection | undefined {
    return this.move.active;
  }

  /** The connection whose senders and receivers carry the room's tracks. */
  get memberConnection(): GatewayConnection | undefined {
    return this.move.memberConnection;
  }

  /** Brings the gateways up to date with the room, after the current task's further changes. */
  synchronize(): void {
    queueMicrotask(() => {
      [this.active, this.standby].forEach((connection) => connection?.synchronize());
      this.move.predecessor?.updateMedia();
    });
  }

  sendBeacons(): void {
    if (this.record)
      sendLeaveBeacons(this.gateways.listUrlsAcrossSites(), () => this.createLeaveRequest());
  }

  leaveCall(): Departure {
    const { active, standby, record } = this;
    // A page that closes gets no second attempt, so one that doubts its gateway asks both.
    const needsStandby = active?.liveness.isSuspect(this.ticker.nowMs) ?? true;
    const sockets = [active, standby].flatMap((connection) => {
      if (connection?.isOpen() && !this.isRemoved && (connection === active || needsStandby))
        return connection.releaseSocket() ?? [];
      connection?.close();
      return [];
    });
    this.close();
    if (this.isRemoved) return { isSaved: Promise.resolve(true) };
    if (record)
      return new Leave(sockets, this.gateways.listUrlsAcrossSites(), () =>
        this.createLeaveRequest(),
      );
    // A gateway cancels a join for which it has issued no record.
    const isResolved = !this.joinAttempts.unresolvedError;
    const isSaved = Promise.all(sockets.map(cancelJoin)).then((results) => {
      const isCancelled = results.every(Boolean);
      // The cancellation of a join covers the page's earlier ones.
      const join = (isCancelled ? undefined : active?.openJoin) ?? this.abandonedJoin;
      if (join) new Leave([], this.joinUrls, () => ({ ...join, type: "cancel_join" }));
      return isResolved && isCancelled;
    });
    return { isSaved };
  }

  close(): void {
    this.isClosed = true;
    this.ticker.stop();
    this.move.closeConnections();
    this.closeStandby();
  }

  private get urls(): string[] {
    return this.gateways.listUrls();
  }

  /** Whether the call's media depends on the next connection. */
  private isUrgent(): boolean {
    const isLeaving =
      this.isDraining || this.targetUrl !== undefined || this.isolation.isOngoing(this.ticker.nowMs);
    return !this.active || this.policy.suspicionTimeMs !== undefined || isLeaving;
  }

  /** Whether the two connections are in different sites. */
  private hasRemoteStandby(): boolean {
    const { active, standby } = this;
    return !!active && !!standby && !this.gateways.isSameSite(active.url, standby.url);
  }

  private closeStandby(): void {
    this.standby?.close();
    this.standby = undefined;
  }

  private createJoinRequest(isHandover = false): BrowserMessage {
    const { record, token } = this;
    return record
      ? { type: "resume", record, attempt: ++this.attemptCount, handover: isHandover, failover: !isHandover }
      : { type: "join", token, accepts_redirect: this.joinAttempts.acceptsRedirect };
  }

  private createLeaveRequest(): BrowserMessage {
    return { type: "leave", record: this.record, attempt: ++this.attemptCount };
  }

  private async handleTick(): Promise<void> {
    await Promise.all([this.active?.sampleTraffic(), this.standby?.sampleTraffic()]);
    this.checkTimeouts();
    this.compareHealth();
    this.applyPolicy();
    this.improveStandby();
    this.openConnections();
    this.reportHealth();
    const isDue = this.ticker.nowMs >= this.heartbeatTimeMs;
    this.sendHeartbeat(isDue);
    if (!isDue) return;
    this.heartbeatTimeMs = this.ticker.nowMs + HEARTBEAT_INTERVAL_MS;
    this.intervalTimes = [...this.intervalTimes, Date.now()].slice(-MAX_READ_INTERVAL_COUNT);
  }

  private sendHeartbeat(isDue: boolean): void {
    if (!this.active?.isJoined) return;
    const { liveness } = this.active;
    const { nowMs } = this.ticker;
    const isQuiet = liveness.updateQuietness(nowMs);
    // Heartbeats must not pile up behind a stall.
    const isHeard = nowMs - liveness.messageTimeMs < HEARTBEAT_INTERVAL_MS;
    if (!(isDue && isHeard) && (isQuiet || !liveness.isQuiet)) return;
    liveness.isQuiet = isQuiet;
    this.active.sendMessage({ type: "heartbeat", quiet: isQuiet });
  }

  private checkTimeouts(): void {
    const { active, standby } = this;
    const { nowMs } = this.ticker;
    active?.handleTick();
    standby?.handleTick();
    this.move.handleTick(nowMs);
    if (standby?.hasSentRequest) {
      const { mediaTimeMs, messageTimeMs } = standby.liveness;
      if (nowMs - Math.max(mediaTimeMs, messageTimeMs) >= CONNECTION_TIMEOUT_MS) {
        standby.reportFailure("unreachable", `nothing has arrived for ${CONNECTION_TIMEOUT_MS} ms`);
        this.retryTimeMs = nowMs;
      }
    }
    if (!active?.hasSentRequest) return;
    const signalingTimeoutMs = active.hasPendingTrack() ? PUBLICATION_TIMEOUT_MS : SIGNALING_TIMEOUT_MS;
    const timeoutMs = active.isJoined ? signalingTimeoutMs : active.getJoinTimeoutMs();
    if (nowMs - active.liveness.messageTimeMs >= timeoutMs)
      active.reportFailure("unreachable", `no message has arrived for ${timeoutMs} ms`);
  }

  private applyPolicy(): void {
    const { active } = this;
    let { standby } = this;
    const { nowMs } = this.ticker;
    if (!active || !this.record) return;
    for (const { liveness } of standby ? [active, standby] : [active]) this.damper.addSample(liveness);
    const canMove =
      standby?.liveness.isEstablished &&
      standby !== this.provisionalStandby &&
      !standby.liveness.isSuspect(nowMs) &&
      !active.liveness.isUplinkSilent;
    const reaction = canMove ? "move" : "connection";
    if (!this.damper.allowsReaction(nowMs, active.liveness, reaction)) return;
    if (!this.partitionSearch?.isOngoing(nowMs)) this.partitionSearch = undefined;
    this.targetUrl ??= this.partitionSearch?.takeTargetUrl();
    if (active.media.takeRenewalRequest()) this.targetUrl ??= active.url;
    if (!this.isUrgent() && active.isJoined)
      this.targetUrl = this.failback.takeTargetUrl(nowMs, active.url, this.record);
    const { targetUrl } = this;
    // A new race is as fast as a standby without an answer, and outlasts that gateway's failure.
    if (!standby?.hasAnswer && this.policy.suspicionTimeMs === undefined && active.liveness.isSuspect(nowMs)) {
      this.closeStandby();
      standby = undefined;
    }
    const action = this.policy.selectAction(nowMs, active.liveness, standby?.liveness);
    if (action === "use_standby" && standby && !this.damper.allowsMove(nowMs, standby.liveness)) return;
    if (action !== "none") this.damper.addReaction(nowMs);
    if (action === "use_standby") {
      active.reportFailure("media_unreachable", "no media arrives, while another connection works");
    } else if (action === "replace_standby") {
      this.needsTurn = true;
      if (standby && !standby.liveness.isHeard(nowMs) && !this.hasRemoteStandby())
        this.gateways.addFailure(standby.url);
      this.targetUrl = undefined;
      this.closeStandby();
      this.failureCount = this.retryTimeMs = 0;
      if (active.liveness.isEstablished || active.liveness.hasStalledHandshake(nowMs))
        this.openProvisionalStandby(active, standby, this.record);
    } else if (targetUrl && standby?.url !== targetUrl) {
      this.closeStandby();
      this.openStandby([targetUrl], this.record);
    } else if (
      (this.isDraining || targetUrl || this.isolation.isMoveDue(nowMs)) &&
      standby?.liveness.hasMedia(nowMs)
    ) {
      const isCutOff = this.isolation.isOngoing(nowMs) || this.partitionSearch?.hasFoundPartition;
      if (isCutOff || standby.url === active.url || !this.move.requestHandover(nowMs, standby))
        active.reportFailure("draining", "it has asked the browser to move");
    } else if (standby && !targetUrl && this.policy.suspicionTimeMs === undefined) {
      if (standby.url === active.url || standby === this.provisionalStandby) this.closeStandby();
    }
  }

  private improveStandby(): void {
    const { active, standby, record } = this;
    const { nowMs } = this.ticker;
    if (this.damper.isDamping(nowMs)) return this.standbySearch.postponeProbe(nowMs);
    if (this.isUrgent() || !active?.isJoined || !active.liveness.hasMedia(nowMs)) return;
    if (!standby?.liveness.isEstablished || !record) return;
    const url = this.standbySearch.takeBetterUrl(nowMs, active.url, standby.url, record);
    if (!url) return;
    this.closeStandby();
    this.openStandby([url], record);
  }

  private compareHealth(): void {
    const { active, standby } = this;
    const { nowMs } = this.ticker;
    if (!active || !standby || standby.url === active.url) return;
    const action = this.healthComparison.selectAction(nowMs, active.liveness, standby.liveness);
    if (action === "ask_standby")
      [active, standby].forEach((connection) => connection.sendMessage({ type: "heartbeat" }));
    if (action !== "move" || !this.damper.allowsReaction(nowMs, active.liveness, "move")) return;
    if (!this.damper.allowsMove(nowMs, standby.liveness)) return;
    this.damper.addReaction(nowMs);
    active.reportFailure("media_unreachable", "it is slow, has no relay or receives nothing");
  }

  /**
   * The cause is probably at this end, and the gateways that have worked are the nearest. Otherwise
   * the silence of both connections can mean the loss of the active one's site. Without a standby,
   * the next gateway of the site is tried at once, even if it drains.
   */
  private openProvisionalStandby(
    active: GatewayConnection,
    oldStandby: GatewayConnection | undefined,
    record: string,
  ): void {
    const { gateways } = this;
    const isHeard = oldStandby && oldStandby.liveness.isHeard(this.ticker.nowMs);
    const lostSite = oldStandby && !isHeard ? gateways.getSite(active.url) : undefined;
    const rankUrl = (url: string): number => Number(gateways.getSite(url) === lostSite);
    const otherUrls = gateways
      .listUrlsAcrossSites()
      .sort((first, second) => rankUrl(first) - rankUrl(second));
    const neighborUrl = (oldStandby ? undefined : gateways.findNeighborUrl(active.url)) ?? active.url;
    const urls = new Set([...(isHeard ? [oldStandby.url] : []), active.url, neighborUrl, ...otherUrls]);
    // The nearer of the two wins if both answer.
    this.openStandby([...urls], record, !isHeard);
    this.provisionalStandby = this.standby;
  }

  private reportHealth(): void {
    const { active } = this;
    const { nowMs } = this.ticker;
    if (!this.record || this.isClosed) return;
    if (active?.isJoined && active.liveness.hasMedia(nowMs)) {
      this.mediaTimeMs = nowMs;
      this.hasHadMedia = true;
      this.hasWarned = false;
      if (this.standby?.liveness.isEstablished) this.failureCount = 0;
      return this.host.handleHealth(!this.isolation.isOngoing(nowMs));
    }
    const outageMs = nowMs - this.mediaTimeMs;
    const isStarting = !this.hasHadMedia && outageMs < MEDIA_WARNING_TIMEOUT_MS;
    const isJoined = (active?.isJoined ?? false) && !this.isolation.isOngoing(nowMs);
    this.host.handleHealth(isStarting && isJoined);
    const hasSignaling =
      active?.isJoined && nowMs - active.liveness.messageTimeMs < HEARTBEAT_INTERVAL_MS;
    if (!hasSignaling) this.signalingLossTimeMs = nowMs;
    const error = hasSignaling
      ? new ListcastError("media_unreachable", `gateway ${active.url} answers, but no media passes`)
      : (this.lastError ?? new ListcastError("unreachable", "no gateway answers"));
    if (outageMs >= RECONNECTION_TIMEOUT_MS) return this.host.handleEnd(error);
    const answeredMs = Math.min(outageMs, nowMs - this.signalingLossTimeMs);
    if (answeredMs < MEDIA_WARNING_TIMEOUT_MS || this.hasWarned) return;
    this.hasWarned = true;
    this.host.handleWarning(error);
  }

  private openConnections(): void {
    const { active, record } = this;
    if (this.isClosed || this.ticker.nowMs < this.retryTimeMs || (active && this.standby)) return;
    const isSuspect = this.policy.suspicionTimeMs !== undefined;
    if (!this.isUrgent() && this.ticker.nowMs < this.standbyTimeMs) return;
    const urls = this.gateways
      .listAvailableUrls(this.isUrgent())
      .filter((other) => isSuspect || other !== active?.url);
    const [url] = urls;
    if (url === undefined) return;
    this.gateways.promoteOtherSite(urls);
    if (!active) {
      const request = this.createJoinRequest();
      const staggerMs = record ? URGENT_STAGGER_MS : JOIN_STAGGER_MS;
      const connection = this.createConnection({ urls, staggerMs }, request);
      if (connection instanceof ListcastError) return this.handleActiveFailure(url, connection);
      connection.hasShortTimeout = !record && urls.length > 1 && this.joinAttempts.mayAbandonEarly;
      this.move.activateConnection(connection, request);
    } else if (record && (active.isJoined || isSuspect)) {
      const standbyUrls = this.isUrgent() ? urls : [this.gateways.findRemoteStandbyUrl(urls) ?? url];
      this.openStandby(standbyUrls, record);
    }
  }

  private openStandby(urls: string[], record: string, startsTwo = false): void {
    this.standbyRenewalTimeMs = this.ticker.nowMs + STANDBY_RENEWAL_INTERVAL_MS;
    const request: BrowserMessage = { type: "standby", record, urgent: this.isUrgent() };
    if (this.policy.suspicionTimeMs !== undefined) request.failover = true;
    if (this.active && !this.gateways.isSameSite(this.active.url, urls[0] ?? ""))
      request.active_site = this.gateways.getSite(this.active.url);
    const connection = this.createConnection({ urls, staggerMs: URGENT_STAGGER_MS, startsTwo }, request);
    if (connection instanceof ListcastError) this.scheduleRetry();
    else this.standby = connection;
  }

  private createConnection(
    candidates: Candidates,
    request: BrowserMessage,
  ): GatewayConnection | ListcastError {
    try {
      const turnServers = this.needsTurn ? this.turnServers : [];
      const { omitsNames, connectionHost } = this;
      return new GatewayConnection({ ...candidates, omitsNames }, request, connectionHost, turnServers);
    } catch (error) {
      const [url = ""] = candidates.urls;
      this.gateways.demoteGateway(url);
      return new ListcastError("unreachable", `gateway ${url}: ${String(error)}`);
    }
  }

  private scheduleRetry(): void {
    const isUrgent = !this.active || this.policy.suspicionTimeMs !== undefined;
    const roundSize = Math.min(this.gateways.size, this.isUrgent() ? Infinity : MAX_ROUND_SIZE);
    const delayMs = Math.min(
      MIN_RETRY_INTERVAL_MS * 2 ** Math.floor(this.failureCount / roundSize / 2),
      isUrgent ? MAX_RETRY_INTERVAL_MS : MAX_STANDBY_RETRY_INTERVAL_MS,
    );
    this.retryTimeMs = this.ticker.nowMs + delayMs * (0.5 + Math.random());
  }

  private handleMessage(connection: GatewayConnection, message: GatewayMessage): void {
    if (message.type === "heartbeat") return this.compareHealth();
    if (message.type === "standby_ready") return this.checkStandby(connection, message);
    if (connection !== this.active) return this.handlePredecessorMessage(connection, message);
    if (message.type === "redirect") {
      this.move.closeConnections();
      this.earlyMessages = [];
      this.joinAttempts.acceptsRedirect = false;
      this.gateways.followRedirect(connection.url, message.gateway, message.gateways);
      this.openConnections();
    } else if (message.type === "resumption") {
      this.adoptRecord(message.record);
      this.turnServers = message.ice_servers ?? [];
      for (const early of this.earlyMessages.splice(0)) this.handleMessage(connection, early);
    } else if (!this.record && message.type === "gateways") {
      this.announcement = message;
      this.gateways.adoptSites(connection.url, message.gateway, message.gateways);
    } else if (!this.record) {
      // Until the record arrives, a failure leads to another join, and so to another member id.
      this.earlyMessages.push(message);
    } else if (message.type === "error" && message.code === "draining") {
      this.handleDrainNotice(connection);
    } else if (message.type === "handover_ready") {
      if (this.move.completeRequest()) this.startHandover(connection);
    } else if (message.type === "error" && message.request === "hand_over") {
      this.move.handleRefusal();
    } else if (message.type === "error" && message.code === "isolated") {
      this.handleIsolation(connection, new ListcastError(message.code, message.message));
    } else if (message.type === "partitioned") {
      const { nowMs } = this.ticker;
      const urls = this.gateways.listUrlsAcrossSites();
      this.partitionSearch ??= new PartitionSearch(connection.url, nowMs);
      this.partitionSearch.addReport(nowMs, message, urls, this.record);
    } else if (message.type === "reachable") {
      this.isolation = new Isolation();
    } else {
      if (message.type === "speakers") this.failback.isAnybodySpeaking = message.member_ids.length > 0;
      if (message.type === "joined" || message.type === "gateways") {
        const { gateway, gateways } = message;
        this.activeName = gateway;
        connection.url = this.gateways.adoptGateways(connection.url, gateway, gateways, message.standby_sites);
      }
      if (message.type === "joined") this.move.handleJoin();
      this.host.handleMessage(connection, message);
      if (message.type === "joined") this.reportHealth();
    }
  }

  /** The handover may be reverted, and the predecessor would not repeat what it has sent. */
  private handlePredecessorMessage(connection: GatewayConnection, message: GatewayMessage): void {
    const isForRoom =
      message.type === "error" ? !!message.request : !CONNECTION_MESSAGE_TYPES.includes(message.type);
    if (connection === this.move.memberConnection && isForRoom) this.host.handleMessage(connection, message);
  }

  private startHandover(active: GatewayConnection): void {
    const { standby } = this;
    const { nowMs } = this.ticker;
    if (!standby?.liveness.hasMedia(nowMs)) return;
    if (this.isDraining) this.gateways.demoteGateway(active.url);
    this.standbyTimeMs = nowMs + STANDBY_JITTER_MS * Math.random();
    this.lastError = new ListcastError("draining", "the browser has moved");
    this.forgetActiveConnection(active);
    this.standby = undefined;
    this.move.startResumption(nowMs, standby, this.createJoinRequest(true));
    this.reportHealth();
  }

  /** A load balancer that ignores the name can pass the standby to any gateway. */
  private checkStandby(
    connection: GatewayConnection,
    { gateway, machine }: GatewayMessage & { type: "standby_ready" },
  ): void {
    const { active } = this;
    const [, requestedName] = connection.url.split("#");
    if (connection !== this.standby || !active || !requestedName || !gateway) return;
    if (gateway === requestedName || this.policy.suspicionTimeMs !== undefined) return;
    const isUseless =
      gateway === this.activeName
        ? connection.url !== active.url
        : !this.isUrgent() && this.gateways.isAvoidableMachine(active.url, machine);
    if (!isUseless) return;
    this.omitsNames = !this.omitsNames;
    this.closeStandby();
    this.targetUrl = undefined;
    ++this.failureCount;
    this.scheduleRetry();
  }

  /**
   * A planned move has time for a new connection, which keeps the call in its site, and to try the
   * gateways that may have restarted since they failed or drained.
   */
  private handleDrainNotice({ url }: GatewayConnection): void {
    this.isDraining = true;
    this.gateways.forgetFailures(url, CONNECTION_TIMEOUT_MS);
    const [bestUrl = url] = this.urls;
    const hasNeighbor = bestUrl !== url && this.gateways.isSameSite(bestUrl, url);
    if (hasNeighbor && this.hasRemoteStandby() && !this.targetUrl) this.closeStandby();
  }

  private handleIsolation({ url }: GatewayConnection, error: ListcastError): void {
    const { gateways, isolation, standby } = this;
    if (!isolation.isOngoing(this.ticker.nowMs)) this.host.handleWarning(error);
    isolation.addReport(this.ticker.nowMs);
    // The isolation may end before the next tick, and `reconnected` ends its warning.
    this.reportHealth();
    gateways.demoteSite(url);
    // The other gateways of the site are probably cut off too.
    const isInSite = (other = url): boolean => gateways.isSameSite(other, url);
    if (standby && isInSite(standby.url) && !isInSite(this.urls[0])) this.closeStandby();
  }

  private adoptRecord(record: string): void {
    if (!this.record) this.mediaTimeMs = this.ticker.nowMs;
    this.record = record;
    this.recordTime = this.intervalTimes[0] ?? Date.now();
    this.attemptCount = 0;
    const { nowMs } = this.ticker;
    if (
      nowMs >= this.standbyRenewalTimeMs &&
      this.standby?.sendMessage({ type: "standby", record })
    ) {
      this.standbyRenewalTimeMs = nowMs + STANDBY_RENEWAL_INTERVAL_MS;
    }
  }

  private handleFailure(connection: GatewayConnection, error: ListcastError): void {
    if (connection === this.move.predecessor) return this.move.closePredecessor();
    const isGatewayCode = GATEWAY_CODES.includes(error.code);
    if (isGatewayCode) this.gateways.demoteGateway(connection.url);
    else this.gateways.addFailure(connection.url);
    this.needsTurn ||= error.code === "media_unreachable" && !connection.liveness.isEstablished;
    const { url, retryDelayMs } = connection;
    if (error.code === "draining" && this.record && !connection.liveness.isEstablished)
      this.gateways.postponeGateway(url, DRAIN_RETRY_DELAY_MS, true);
    if (retryDelayMs !== undefined) {
      const delayMs = this.record ? retryDelayMs : this.joinAttempts.extendRetryDelay(retryDelayMs);
      this.gateways.postponeGateway(url, delayMs, connection === this.active || this.isUrgent());
      const { announcement } = this;
      if (announcement && !this.record)
        this.gateways.addGateways(url, announcement.gateway, announcement.gateways);
    }
    this.announcement = undefined;
    const jitterMs = this.hasRemoteStandby() && !isGatewayCode ? REMOTE_STANDBY_JITTER_MS : STANDBY_JITTER_MS;
    if (this.record) this.standbyTimeMs = this.ticker.nowMs + jitterMs * Math.random();
    if (connection === this.active) {
      // With `draining`, the standby had ended before `resume` arrived.
      if (error.code !== "draining" || !this.move.revertResumption())
        return this.handleActiveFailure(url, error);
      this.isDraining = true;
      return this.synchronize();
    }
    if (retryDelayMs !== undefined) this.standbySearch.postponeProbe(this.ticker.nowMs);
    this.standby = this.targetUrl = undefined;
    ++this.failureCount;
    this.scheduleRetry();
  }

  /** Resets what the session has concluded about the gateway that it leaves. */
  private forgetActiveConnection(active?: GatewayConnection): void {
    // The standby's failures must not delay the replacement of a connection that has worked.
    if (active?.isJoined && active.liveness.isEstablished) {
      this.failureCount = 0;
      this.failback.handleDeparture(this.ticker.nowMs, active.url);
    }
    this.earlyMessages = [];
    this.isDraining = false;
    this.isolation.handleMove();
    this.partitionSearch = this.targetUrl = undefined;
    this.policy = new FailoverPolicy();
    this.standbySearch = new StandbySearch(this.gateways);
    this.damper.handleMove(this.ticker.nowMs);
  }

  private handleActiveFailure(url: string, error: ListcastError): void {
    const { active, standby, joinAttempts } = this;
    this.move.closeConnections();
    this.forgetActiveConnection(active);
    this.lastError = error;
    this.isRemoved = ["removed", "replaced"].includes(error.code);
    const isRetryable = RETRYABLE_CODES.includes(error.code);
    if (!this.record) {
      this.abandonedJoin = active?.openJoin ?? this.abandonedJoin;
      const progress = active?.isJoined ? "saved" : active?.hasSentRequest ? "sent" : "none";
      const wasAbandonedEarly =
        progress === "sent" &&
        ["unreachable", "timeout"].includes(error.code) &&
        (active?.hasShortTimeout ?? false);
      if (wasAbandonedEarly) joinAttempts.mayAbandonEarly = false;
      const mayRetry = active?.retryDelayMs !== undefined || wasAbandonedEarly;
      if (joinAttempts.addFailure(url, error, progress, mayRetry) && isRetryable)
        return this.openConnections();
      return this.host.handleEnd(joinAttempts.describeOutcome(error));
    }
    // The age of the record is the time without a gateway, also while the page did not run.
    const recordAgeMs = Date.now() - this.recordTime;
    if (
      (error.code === "removed" && !active?.isRemovedByBackend && recordAgeMs >= RECONNECTION_TIMEOUT_MS) ||
      (error.code === "invalid_record" && recordAgeMs >= MIN_RECORD_LIFETIME_MS)
    ) {
      const message = "the membership has ended while the browser was suspended or offline";
      return this.host.handleEnd(new ListcastError("expired", message));
    }
    if (!isRetryable) return this.host.handleEnd(error);
    const hasTriedAll = ++this.failureCount >= this.gateways.size;
    if (standby) {
      this.standby = undefined;
      this.move.activateConnection(standby, this.createJoinRequest());
    } else {
      if (hasTriedAll && this.failureCount > 1) this.scheduleRetry();
      else this.retryTimeMs = 0;
      this.openConnections();
    }
    this.reportHealth();
  }
}
