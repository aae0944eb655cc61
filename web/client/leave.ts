import { openSignalingSocket } from "./protocol.js";
import type { BrowserMessage, GatewayMessage } from "./protocol.js";

// A gateway that is saving a leave sends heartbeats.
const SILENCE_TIMEOUT_MS = 3000;
const RETRY_INTERVAL_MS = 500;
// By then the directory expires the member.
const LEAVE_TIMEOUT_MS = 90_000;

/** Returns whether the membership has ended, or nothing if another attempt may succeed. */
export function requestLeave(
  socket: WebSocket,
  request: BrowserMessage,
): Promise<boolean | undefined> {
  return new Promise((resolve) => {
    let timer: number | undefined;
    const finishAttempt = (hasEnded?: boolean): void => {
      clearTimeout(timer);
      socket.close();
      resolve(hasEnded);
    };
    const restartTimer = (): void => {
      clearTimeout(timer);
      timer = setTimeout(() => finishAttempt(), SILENCE_TIMEOUT_MS);
    };
    const sendRequest = (): void => socket.send(JSON.stringify(request));
    socket.onclose = () => finishAttempt();
    socket.onmessage = ({ data }: MessageEvent<string>) => {
      restartTimer();
      const message = JSON.parse(data) as GatewayMessage;
      const outcome = message.type === "error" ? message.code : message.type;
      if (["left", "removed", "replaced"].includes(outcome)) finishAttempt(true);
      if (outcome === "invalid_record") finishAttempt(false);
    };
    restartTimer();
    if (socket.readyState === WebSocket.OPEN) sendRequest();
    else socket.onopen = sendRequest;
  });
}

/** Tries `urls` in turn, and returns whether the membership has ended. */
export async function retryLeave(
  urls: string[],
  createRequest: () => BrowserMessage,
): Promise<boolean> {
  const deadline = performance.now() + LEAVE_TIMEOUT_MS;
  while (performance.now() < deadline) {
    for (const url of urls) {
      const attempt = async (): Promise<boolean | undefined> =>
        requestLeave(openSignalingSocket(url), createRequest());
      const hasEnded = await attempt().catch(() => undefined);
      if (hasEnded !== undefined) return hasEnded;
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  }
  return false;
}
