// Decides from arriving media whether a gateway works. A gateway sends a datagram at least every
// 100 ms, also to a standby. All times are those of the session's Ticker.

import type { GatewayHealth } from "./protocol.js";

const SILENCE_TIMEOUT_MS = 375;
// While heartbeats arrive on the WebSocket, the gateway runs, and random loss is the likelier cause.
const RUNNING_GATEWAY_TIMEOUT_MS = 750;
const INTERRUPTION_TIMEOUT_MS = 1000;
const HANDSHAKE_TIMEOUT_MS = 2000;
// So many ticks with sent datagrams, none of which has reached the gateway, are no random loss.
const MAX_UNHEARD_TICK_COUNT = 5;
// So many are enough to ask the standby.
const DOUBT_TICK_COUNT = 2;
// Two ticks without a heartbeat.
const STALL_TIMEOUT_MS = 175;
// Without media in so many ticks of the window, a page sends so little that random loss can cause
// the doubt, and a cut uplink may cause none.
const MIN_MEDIA_TICK_COUNT = 3;
const MEDIA_WINDOW_MS = 500;
// Two ticks more than the interval of quiet heartbeats.
const HEARTBEAT_TIMEOUT_MS = 675;
// TCP has repeated a heartbeat twice by then, and a move still delivers a change within 2 s.
const SILENT_PAGE_STALL_TIMEOUT_MS = 1175;
// After a doubt, heartbeats stay frequent for this long. A lossy link thus keeps them.
const QUIET_DELAY_MS = 10_000;
// One datagram can be left over from before a stall of the home link.
const MIN_ANSWER_COUNT = 2;
// Two ticks without a datagram. A single one can be the jitter of the ticks.
const MIN_GAP_MS = 275;
// A connection receives steadily if so many ticks of the window have had a datagram.
const MIN_STEADY_TICK_COUNT = 4;
const STEADY_WINDOW_TICK_COUNT = 6;

/** What has arrived on one connection, and when. */
export class Liveness {
  /** Whether the DTLS handshake has completed. */
  isEstablished = false;
  /** Whether the gateway reports that the browser's datagrams do not reach it. */
  isUplinkSilent = false;
  /** What the latest heartbeat of the session has asked for. */
  isQuiet = false;
  /** Since when the heartbeats say that the gateway misses the datagrams of several ticks. */
  uplinkDoubtTimeMs?: number;
  mediaTimeMs: number;
  messageTimeMs: number;
  /** What the gateway has last said of itself, and since when. */
  health?: GatewayHealth;
  healthStartTimeMs = 0;
  healthReportTimeMs = -Infinity;
  /** When a silence of several ticks last ended, or the gateway last reported unanswered pings. */
  lossTimeMs = -Infinity;
  // Whether each of the latest ticks since the handshake has received a datagram.
  private receiveTicks: boolean[] = [];
  private readonly sendTimesMs: number[] = [];
  private mediaSendTimesMs: number[] = [];
  // When the gateway last received a datagram, by its latest heartbeat.
  private heardTimeMs = 0;
  private quietTimeMs = 0;
  // Whether heartbeats have begun. They are not quiet before the connection is established.
  private hasHeartbeat = false;

  constructor(readonly startTimeMs: number) {
    this.mediaTimeMs = this.messageTimeMs = startTimeMs;
  }

  addSample(nowMs: number, hasReceived: boolean, hasSent: boolean, hasSentMedia = false): void {
    if (hasSentMedia) this.mediaSendTimesMs = [...this.mediaSendTimesMs, nowMs].slice(-MIN_MEDIA_TICK_COUNT);
    if (this.isEstablished) {
      if (hasReceived && nowMs - this.mediaTimeMs >= MIN_GAP_MS) this.lossTimeMs = nowMs;
      this.receiveTicks = [...this.receiveTicks, hasReceived].slice(-STEADY_WINDOW_TICK_COUNT);
    }
    if (hasReceived) this.mediaTimeMs = nowMs;
    if (hasSent && this.sendTimesMs.push(nowMs) > MAX_UNHEARD_TICK_COUNT) this.sendTimesMs.shift();
  }

  addHealthReport(nowMs: number, health?: GatewayHealth): void {
    if (health !== this.health) this.healthStartTimeMs = nowMs;
    this.health = health;
    this.healthReportTimeMs = nowMs;
    if (this.isEstablished && (health === "doubtful" || health === "no_relay")) this.lossTimeMs = nowMs;
  }

  /** The gateway has received no datagram for `silenceMs`. */
  addHeartbeat(nowMs: number, silenceMs: number): void {
    this.hasHeartbeat = true;
    this.heardTimeMs = nowMs - silenceMs;
    const tickCount = this.countUnheardTicks();
    this.isUplinkSilent = tickCount === MAX_UNHEARD_TICK_COUNT;
    this.uplinkDoubtTimeMs =
      tickCount >= DOUBT_TICK_COUNT ? (this.uplinkDoubtTimeMs ?? nowMs) : undefined;
  }

  /** Returns since when the gateway may not hear the page, if it may not. */
  getDoubtTimeMs(nowMs: number): number | undefined {
    const overdueTimeMs = this.messageTimeMs + HEARTBEAT_TIMEOUT_MS;
    if (nowMs < overdueTimeMs || this.isSendingMedia(nowMs)) return this.uplinkDoubtTimeMs;
    return this.uplinkDoubtTimeMs ?? overdueTimeMs;
  }

  /**
   * Whether TCP does not reach the gateway either: its heartbeats have reported missing datagrams,
   * and have then stalled for lack of acknowledgements. Without media, only the stall shows.
   */
  isUnheard(nowMs: number): boolean {
    if (!this.isSendingMedia(nowMs)) return this.hasSignalingStall(nowMs);
    return (
      this.uplinkDoubtTimeMs !== undefined &&
      nowMs - this.messageTimeMs >= STALL_TIMEOUT_MS &&
      this.countUnheardTicks() === MAX_UNHEARD_TICK_COUNT
    );
  }

  /** Whether the page sends no media, and a longer stall would delay a change beyond 2 s. */
  hasSignalingStall(nowMs: number): boolean {
    return !this.isSendingMedia(nowMs) && nowMs - this.messageTimeMs >= SILENT_PAGE_STALL_TIMEOUT_MS;
  }

  /**
   * Whether the gateway may leave out heartbeats without news. Call it once per tick. Returns false
   * early enough for frequent ones to arrive before SILENCE_TIMEOUT_MS.
   */
  updateQuietness(nowMs: number): boolean {
    if (!this.isEstablished) return false;
    if (nowMs - this.mediaTimeMs >= STALL_TIMEOUT_MS || this.uplinkDoubtTimeMs !== undefined)
      this.quietTimeMs = nowMs + QUIET_DELAY_MS;
    return nowMs >= this.quietTimeMs;
  }

  /** Whether media flows in both directions, as far as a user could notice. */
  hasMedia(nowMs: number): boolean {
    const isSilent = this.isUplinkSilent || nowMs - this.mediaTimeMs >= INTERRUPTION_TIMEOUT_MS;
    return this.isEstablished && !isSilent;
  }

  /** Whether the WebSocket has been silent for long while the connection is being established. */
  hasStalledHandshake(nowMs: number): boolean {
    return !this.isEstablished && nowMs - this.messageTimeMs >= RUNNING_GATEWAY_TIMEOUT_MS;
  }

  isSuspect(nowMs: number): boolean {
    if (this.isEstablished) return this.isUplinkSilent || nowMs - this.mediaTimeMs >= SILENCE_TIMEOUT_MS;
    return nowMs - this.startTimeMs >= HANDSHAKE_TIMEOUT_MS || (this.hasHeartbeat && this.hasStalledHandshake(nowMs));
  }

  /** Whether datagrams have arrived in most of the latest ticks. */
  receivesSteadily(): boolean {
    return this.receiveTicks.filter(Boolean).length >= MIN_STEADY_TICK_COUNT;
  }

  /** Whether a standby is worth waiting for after a failure of the active connection. */
  isHeard(nowMs: number): boolean {
    return !this.isSuspect(nowMs) && !this.hasStalledHandshake(nowMs);
  }

  private isSendingMedia(nowMs: number): boolean {
    const timesMs = this.mediaSendTimesMs.filter((timeMs) => nowMs - timeMs < MEDIA_WINDOW_MS);
    return timesMs.length === MIN_MEDIA_TICK_COUNT;
  }

  private countUnheardTicks(): number {
    return this.sendTimesMs.filter((timeMs) => timeMs > this.heardTimeMs).length;
  }
}

export type FailoverAction = "none" | "replace_standby" | "use_standby";

/**
 * A gateway has failed if it stays silent while another answers. If both are silent, the cause is
 * the home link, a new network or a firewall: only a new connection can tell, and until that
 * answers the active one is kept.
 */
export class FailoverPolicy {
  /** When the active connection became suspect, if it is. */
  suspicionTimeMs?: number;
  // The ticks in which only the standby has received anything, since the active connection last did.
  private answerCount = 0;

  /** Call it once per tick, after both samples. */
  selectAction(nowMs: number, active: Liveness, standby?: Liveness): FailoverAction {
    if (active.mediaTimeMs === nowMs) this.answerCount = 0;
    else if (standby?.mediaTimeMs === nowMs) ++this.answerCount;
    if (!active.isSuspect(nowMs)) {
      this.suspicionTimeMs = undefined;
      return "none";
    }
    if (this.suspicionTimeMs === undefined) {
      this.suspicionTimeMs = nowMs;
      if (!standby) return "replace_standby";
    }
    if (!standby) return "none";
    const isNew = standby.startTimeMs >= this.suspicionTimeMs;
    // An old standby sends too little to show that its own uplink works.
    if (!isNew && (active.isUplinkSilent || !standby.isHeard(nowMs))) return "replace_standby";
    if (!standby.isEstablished || standby.isSuspect(nowMs)) return "none";
    const hasTimedOut =
      nowMs - active.messageTimeMs >= SILENCE_TIMEOUT_MS ||
      nowMs - active.mediaTimeMs >= RUNNING_GATEWAY_TIMEOUT_MS;
    return isNew || (hasTimedOut && this.answerCount >= MIN_ANSWER_COUNT) ? "use_standby" : "none";
  }
}
