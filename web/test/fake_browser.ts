// The WebSocket and WebRTC interfaces, as far as the client uses them.
import type { BrowserMessage, GatewayMessage } from "../client/protocol.js";

const LATENCY_MS = 5;

export interface SocketPeer {
  /** `silent`: every packet is lost. `stalled`: those of TCP are. `closed`: TCP is refused. */
  link: "up" | "silent" | "stalled" | "closed";
  dropsMedia: boolean;
  openDelayMs?: number;
  /** Firefox delays a WebSocket by up to 60 s, depending on this count. */
  refusedSocketCount: number;
  handleMessage(socket: FakeSocket, message: BrowserMessage): void;
}

export class FakeSocket extends EventTarget {
  static readonly OPEN = 1;
  readyState = 0;
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: string }) => void;

  constructor(readonly peer: SocketPeer) {
    super();
    setTimeout(() => {
      if (peer.link === "closed") {
        ++peer.refusedSocketCount;
        this.dispatchEvent(new Event("error"));
        return this.closeRemotely();
      }
      if (peer.link !== "up" || this.readyState !== 0) return;
      this.readyState = FakeSocket.OPEN;
      this.dispatchEvent(new Event("open"));
      this.onopen?.();
    }, peer.openDelayMs ?? LATENCY_MS);
  }

  send(text: string): void {
    if (this.peer.link !== "up") return;
    setTimeout(() => this.peer.handleMessage(this, JSON.parse(text) as BrowserMessage), LATENCY_MS);
  }

  close(): void {
    this.readyState = 3;
  }

  deliverMessage(message: GatewayMessage): void {
    if (this.peer.link === "up" && this.readyState === FakeSocket.OPEN)
      this.onmessage?.({ data: JSON.stringify(message) });
  }

  closeRemotely(): void {
    if (this.readyState > FakeSocket.OPEN) return;
    this.close();
    this.onclose?.();
  }
}

export function createTrack(kind: string): MediaStreamTrack {
  const track = { kind, enabled: true, readyState: "live", getSettings: () => ({}) };
  const target = Object.assign(new EventTarget(), track) as MediaStreamTrack;
  target.stop = () => void Object.assign(target, { readyState: "ended" });
  return target;
}

export class FakePeerConnection {
  static sdp = "";
  /** The SDP of an answer is the name of its gateway. */
  static findPeer?: (name: string) => SocketPeer;
  static instances: FakePeerConnection[] = [];
  connectionState = "new";
  onconnectionstatechange?: () => void;
  readonly localDescription = { sdp: FakePeerConnection.sdp };
  private byteCount = 0;
  private readonly tracks: MediaStreamTrack[] = [];
  private readonly senders: { track: MediaStreamTrack | null }[] = [];
  private answeredSenderCount = 0;
  private peer?: SocketPeer;

  /** Returns the gateways to which `track` is sent, once for each sender. */
  static listDestinations(track: MediaStreamTrack): (SocketPeer | undefined)[] {
    return FakePeerConnection.instances
      .filter(({ connectionState }) => connectionState === "connected")
      .flatMap(({ senders, answeredSenderCount, peer }) =>
        senders.slice(0, answeredSenderCount).flatMap((sender) => (sender.track === track ? [peer] : [])),
      );
  }

  constructor() {
    FakePeerConnection.instances.push(this);
  }

  addTransceiver(source: string | MediaStreamTrack): object {
    const track = createTrack(typeof source === "string" ? source : source.kind);
    const sender = {
      track: typeof source === "string" ? null : source,
      replaceTrack: (next: MediaStreamTrack | null) => Promise.resolve(void (sender.track = next)),
    };
    this.senders.push(sender);
    return {
      mid: String(this.tracks.push(track) - 1),
      sender,
      receiver: { track },
      setCodecPreferences: () => undefined,
      stop: () => {
        sender.track = null;
        track.stop();
      },
    };
  }

  createOffer(): Promise<{ sdp: string }> {
    return Promise.resolve({ sdp: "" });
  }

  setLocalDescription(): Promise<void> {
    return Promise.resolve();
  }

  setRemoteDescription({ sdp }: { sdp: string }): Promise<void> {
    this.peer ??= FakePeerConnection.findPeer?.(sdp.trim());
    this.answeredSenderCount = this.senders.length;
    if (this.peer?.dropsMedia || this.connectionState === "closed") return Promise.resolve();
    this.connectionState = "connected";
    return Promise.resolve(this.onconnectionstatechange?.());
  }

  getStats(): Promise<object[]> {
    const hasMedia = ["up", "stalled"].includes(this.peer?.link ?? "") && !this.peer?.dropsMedia;
    if (this.connectionState === "connected" && hasMedia) ++this.byteCount;
    return Promise.resolve([{ id: "pair", type: "candidate-pair", bytesReceived: this.byteCount }]);
  }

  close(): void {
    this.connectionState = "closed";
    this.tracks.forEach((track) => track.stop());
  }
}

/** Installs the interfaces, and returns the window's event target. */
export function installBrowser(findPeer: (url: string) => SocketPeer): EventTarget {
  const events = new EventTarget();
  FakePeerConnection.sdp = "";
  FakePeerConnection.instances = [];
  FakePeerConnection.findPeer = (name) => findPeer(`http://${name}`);
  const sendBeacon = (url: string, text: string): void => new FakeSocket(findPeer(url)).send(text);
  Object.defineProperty(globalThis, "navigator", { value: { sendBeacon }, configurable: true });
  Object.assign(globalThis, {
    addEventListener: events.addEventListener.bind(events),
    removeEventListener: events.removeEventListener.bind(events),
    fetch: (url: string, { signal }: RequestInit) =>
      new Promise((resolve, reject) => {
        const { link } = findPeer(url);
        signal?.addEventListener("abort", reject);
        if (link === "up") setTimeout(resolve, LATENCY_MS);
        if (link === "closed") setTimeout(reject, LATENCY_MS);
      }),
    document: { createElement: () => ({}) },
    MediaStream: Array,
    RTCRtpReceiver: { getCapabilities: () => ({ codecs: [{ mimeType: "video/VP8" }] }) },
    WebSocket: class extends FakeSocket {
      constructor(url: string) {
        super(findPeer(url));
      }
    },
    RTCPeerConnection: FakePeerConnection,
  });
  return events;
}
