import type { BrowserMessage, GatewayMessage } from "./protocol.js";
import { formatRequestUrl, needsProbe, openSignalingSocket, probeGateway } from "./signaling_socket.js";

// A gateway that is saving a leave sends heartbeats.
const SILENCE_TIMEOUT_MS = 3000;
// Such a gateway continues alone, so the time until the next one is asked doubles.
const MIN_ATTEMPT_DURATION_MS = 3000;
const MAX_ATTEMPT_DURATION_MS = 60_000;
// In between, the interval is a tenth of the leave's age.
const MIN_RETRY_INTERVAL_MS = 500;
const MAX_RETRY_INTERVAL_MS = 10_000;
// A page may have 64 KiB of beacons in transit.
const BEACON_COUNT = 2;

/** `pending`: the gateway has the request, and no directory majority has answered it. */
type AttemptResult = "saved" | "refused" | "pending" | "failed";

function requestLeave(
  socket: WebSocket,
  request: BrowserMessage,
  maxDurationMs: number,
): Promise<AttemptResult> {
  return new Promise((resolve) => {
    const finishAttempt = (result: AttemptResult): void => {
      clearTimeout(silenceTimer);
      clearTimeout(durationTimer);
      socket.onmessage = socket.onclose = null;
      socket.close();
      resolve(result);
    };
    let silenceTimer = setTimeout(() => finishAttempt("failed"), SILENCE_TIMEOUT_MS);
    const durationTimer = setTimeout(() => finishAttempt("pending"), maxDurationMs);
    const sendRequest = (): void => socket.send(JSON.stringify(request));
    socket.onclose = () => finishAttempt("failed");
    socket.onmessage = ({ data }: MessageEvent<string>) => {
      clearTimeout(silenceTimer);
      silenceTimer = setTimeout(() => finishAttempt("failed"), SILENCE_TIMEOUT_MS);
      const message = JSON.parse(data) as GatewayMessage;
      const outcome = message.type === "error" ? message.code : message.type;
      if (["left", "removed", "replaced"].includes(outcome)) finishAttempt("saved");
      // A refused cancellation, as with an invalid token, is final.
      const refusesCancellation = message.type === "error" && message.request === "cancel_join";
      if (outcome === "invalid_record" || refusesCancellation) finishAttempt("refused");
    };
    if (socket.readyState === WebSocket.OPEN) sendRequest();
    else socket.onopen = sendRequest;
  });
}

export const JOIN_CANCELLATION: BrowserMessage = { type: "leave", attempt: 1 };

/** Returns whether the gateway of `socket` has undone its join. Without an answer it keeps trying. */
export async function cancelJoin(socket: WebSocket): Promise<boolean> {
  return (await requestLeave(socket, JOIN_CANCELLATION, MAX_ATTEMPT_DURATION_MS)) === "saved";
}

/** For a page that closes. Firefox has closed its WebSockets by then. */
export function sendLeaveBeacons(urls: string[], createRequest: () => BrowserMessage): void {
  for (const url of urls.slice(0, BEACON_COUNT))
    navigator.sendBeacon(formatRequestUrl(url, "/v1/leave"), JSON.stringify(createRequest()));
}

/** Ends a membership, through one gateway after another for as long as that takes. */
export class Leave {
  /** False only if every gateway refuses the request. */
  readonly isSaved: Promise<boolean>;
  private attemptDurationMs = MIN_ATTEMPT_DURATION_MS;

  /** `sockets` are open, and get the request at once. */
  constructor(
    sockets: WebSocket[],
    private readonly urls: string[],
    private readonly createRequest: () => BrowserMessage,
  ) {
    this.isSaved = this.runAttempts(sockets);
  }

  sendBeacons(): void {
    sendLeaveBeacons(this.urls, this.createRequest);
  }

  private async runAttempt(openSocket: () => WebSocket): Promise<AttemptResult> {
    try {
      const result = await requestLeave(openSocket(), this.createRequest(), this.attemptDurationMs);
      if (result === "pending")
        this.attemptDurationMs = Math.min(2 * this.attemptDurationMs, MAX_ATTEMPT_DURATION_MS);
      return result;
    } catch {
      return "refused"; // The page may not connect to the URL.
    }
  }

  private async runAttempts(sockets: WebSocket[]): Promise<boolean> {
    const startTime = performance.now();
    const results = await Promise.all(sockets.map((socket) => this.runAttempt(() => socket)));
    if (results.includes("saved")) return true;
    const urls = [...this.urls];
    for (let url = urls.shift(); url !== undefined; url = urls.shift()) {
      const isDown =
        needsProbe(url) && !(await probeGateway(url, SILENCE_TIMEOUT_MS));
      const openSocket = openSignalingSocket.bind(undefined, url);
      const result = isDown ? "failed" : await this.runAttempt(openSocket);
      if (result === "saved") return true;
      if (result !== "refused") urls.push(url);
      const intervalMs = Math.max((performance.now() - startTime) / 10, MIN_RETRY_INTERVAL_MS);
      await new Promise((resolve) =>
        setTimeout(resolve, Math.min(intervalMs, MAX_RETRY_INTERVAL_MS)),
      );
    }
    return false;
  }
}
