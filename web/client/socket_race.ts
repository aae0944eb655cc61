import { needsProbe, openSignalingSocket, probeGateway } from "./signaling_socket.js";

export const CONNECTION_TIMEOUT_MS = 5000;
const MAX_CANDIDATE_COUNT = 4;
// A browser opens one WebSocket per server at a time, so a load balancer's silent one blocks the next.
const SHARED_URL_TIMEOUT_MS = 1000;

/** The gateways of a new connection. */
export interface Candidates {
  /** The best first. There is at least one. */
  urls: string[];
  /** For this long, each gateway is ahead of the next. */
  staggerMs: number;
  /** The first two start at once. */
  startsTwo?: boolean;
  /** Lets a load balancer choose the gateway. */
  omitsNames?: boolean;
}

export interface SocketRaceHost {
  getTimeMs(): number;
  handleOpen(url: string, socket: WebSocket, durationMs: number): void;
  /** The gateway was slower than a later one, or has failed while the race continues. */
  handleSkip(url: string, hasFailed: boolean): void;
  /** No socket is left. */
  handleFailure(url: string, cause: string): void;
}

interface Attempt {
  url: string;
  startTimeMs: number;
  /** Absent while the gateway is probed. */
  socket?: WebSocket;
}

/**
 * Opens a WebSocket to the first gateway that answers, as in RFC 8305. A silent gateway thus costs
 * no timeout, and a slow link loses no gateway. Nothing is sent to the others.
 */
export class SocketRace {
  private readonly waitingUrls: string[];
  // The oldest first.
  private attempts: Attempt[] = [];
  private nextStartTimeMs = 0;

  /** Throws a DOMException if the page may not connect to the first URL. */
  constructor(
    private readonly candidates: Candidates,
    private readonly host: SocketRaceHost,
  ) {
    this.waitingUrls = candidates.urls.slice(0, MAX_CANDIDATE_COUNT);
    this.startAttempt();
    if (candidates.startsTwo) this.startLaterAttempt();
  }

  handleTick(): void {
    const nowMs = this.host.getTimeMs();
    const [oldest, next] = this.attempts;
    if (!oldest) return;
    const isBlocking = next?.url.split("#")[0] === oldest.url.split("#")[0];
    const timeoutMs = isBlocking ? SHARED_URL_TIMEOUT_MS : CONNECTION_TIMEOUT_MS;
    if (nowMs - oldest.startTimeMs >= timeoutMs) {
      if (next && isBlocking) next.startTimeMs = nowMs;
      return this.failAttempt(oldest, `nothing has arrived for ${timeoutMs} ms`);
    }
    if (nowMs >= this.nextStartTimeMs) this.startLaterAttempt();
  }

  close(): void {
    this.attempts.forEach((attempt) => this.removeAttempt(attempt)?.close());
  }

  private startLaterAttempt(): void {
    try {
      this.startAttempt();
    } catch {
      // That URL's error is reported when it is the first.
    }
  }

  private startAttempt(): void {
    const url = this.waitingUrls.shift();
    if (url === undefined) return;
    const attempt = { url, startTimeMs: this.host.getTimeMs() };
    if (needsProbe(url)) {
      this.openSocketAfterProbe(attempt).catch((error: unknown) =>
        this.failAttempt(attempt, String(error)),
      );
    } else {
      this.openSocket(attempt);
    }
    this.attempts.push(attempt);
    this.nextStartTimeMs = attempt.startTimeMs + this.candidates.staggerMs;
  }

  private openSocket(attempt: Attempt): void {
    const socket = (attempt.socket = openSignalingSocket(attempt.url, this.candidates.omitsNames));
    socket.onclose = () => this.failAttempt(attempt, "the WebSocket closed");
    socket.onopen = () => {
      const slowerAttempts = this.attempts.slice(0, this.attempts.indexOf(attempt));
      this.removeAttempt(attempt);
      this.close();
      slowerAttempts.forEach(({ url }) => this.host.handleSkip(url, false));
      this.host.handleOpen(attempt.url, socket, this.host.getTimeMs() - attempt.startTimeMs);
    };
  }

  private async openSocketAfterProbe(attempt: Attempt): Promise<void> {
    const isReachable = await probeGateway(attempt.url, CONNECTION_TIMEOUT_MS);
    if (!isReachable) this.failAttempt(attempt, "it answers no HTTP request");
    else if (this.attempts.includes(attempt)) this.openSocket(attempt);
  }

  private removeAttempt(attempt: Attempt): WebSocket | undefined {
    this.attempts = this.attempts.filter((other) => other !== attempt);
    if (attempt.socket) attempt.socket.onopen = attempt.socket.onclose = null;
    return attempt.socket;
  }

  private failAttempt(attempt: Attempt, cause: string): void {
    if (!this.attempts.includes(attempt)) return;
    this.removeAttempt(attempt)?.close();
    if (this.attempts.length === 0) this.host.handleFailure(attempt.url, cause);
    else this.host.handleSkip(attempt.url, true);
  }
}
