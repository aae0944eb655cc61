import type { GatewayMessage } from "./protocol.js";
import { needsProbe, openSignalingSocket, probeGateway } from "./signaling_socket.js";

const PROBE_TIMEOUT_MS = 4000;

export type ProbeResult = GatewayMessage & { type: "probe_result" };

/** Asks a gateway whether it reaches a relay and a directory majority, if it answers. */
export async function probeCluster(
  url: string,
  record: string,
  readsRoster = false,
): Promise<ProbeResult | undefined> {
  if (needsProbe(url) && !(await probeGateway(url, PROBE_TIMEOUT_MS))) return undefined;
  let socket: WebSocket;
  try {
    socket = openSignalingSocket(url);
  } catch {
    return undefined; // The page may not connect to the URL.
  }
  const request = JSON.stringify({ type: "probe", record, reads_roster: readsRoster });
  let timer: number | undefined;
  const answer = await new Promise<string | void>((resolve) => {
    timer = setTimeout(() => resolve(), PROBE_TIMEOUT_MS);
    socket.onopen = () => socket.send(request);
    socket.onmessage = ({ data }: MessageEvent<string>) => resolve(data);
    socket.onclose = () => resolve();
  });
  clearTimeout(timer);
  socket.close();
  const message = answer ? (JSON.parse(answer) as GatewayMessage) : undefined;
  return message?.type === "probe_result" ? message : undefined;
}
