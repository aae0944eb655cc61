// Firefox delays a WebSocket to a server that has refused earlier ones, by up to 60 s, and ignores
// that the server is back. So a gateway that has refused several is probed with HTTP first.

const MAX_REFUSAL_COUNT = 2;
// Firefox has forgotten them by then, and something may block the probes but not the WebSocket.
const REFUSAL_LIFETIME_MS = 120_000;

// By URL: when WebSockets have failed to open since one last did. Firefox counts across rooms.
const refusalTimes = new Map<string, number[]>();
let areProbesAllowed = true;

function listRefusalTimes(url: string): number[] {
  const minTime = performance.now() - REFUSAL_LIFETIME_MS;
  return refusalTimes.get(url)?.filter((time) => time > minTime) ?? [];
}

/**
 * Returns `url` for a request. Gateways that share a load balancer's URL have `#` and their name
 * after it, which the balancer gets as the parameter `gateway`.
 */
export function formatRequestUrl(url: string, path: string): string {
  const [origin, name] = url.split("#");
  return `${origin}${path}${name ? `?gateway=${name}` : ""}`;
}

/** Throws a DOMException if the page may not connect to `url`. */
export function openSignalingSocket(url: string, omitsName = false): WebSocket {
  const target = omitsName ? url.replace(/#.*/, "") : url;
  const socket = new WebSocket(formatRequestUrl(target.replace(/^http/, "ws"), "/v1/signal"));
  const countRefusal = (): unknown =>
    refusalTimes.set(url, [...listRefusalTimes(url), performance.now()]);
  socket.addEventListener("error", countRefusal);
  socket.addEventListener("open", () => {
    socket.removeEventListener("error", countRefusal);
    refusalTimes.delete(url);
  });
  return socket;
}

export function needsProbe(url: string): boolean {
  return areProbesAllowed && listRefusalTimes(url).length >= MAX_REFUSAL_COUNT;
}

function handlePolicyViolation({ blockedURI, disposition }: SecurityPolicyViolationEvent): void {
  const isProbe = [...refusalTimes.keys()].some((url) =>
    blockedURI.startsWith(url.replace(/#.*/, "")),
  );
  if (isProbe && disposition === "enforce") areProbesAllowed = false;
}

/** Returns whether the gateway answers HTTP. */
export async function probeGateway(url: string, timeoutMs: number): Promise<boolean> {
  // A content security policy may allow only the WebSocket.
  addEventListener("securitypolicyviolation", handlePolicyViolation);
  const controller = new AbortController();
  const options: RequestInit = { mode: "no-cors", cache: "no-store", signal: controller.signal };
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  try {
    await fetch(formatRequestUrl(url, "/v1/gateways"), options);
    return true;
  } catch {
    return false;
  } finally {
    clearTimeout(timer);
  }
}
