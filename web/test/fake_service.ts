// Scripted gateways that speak the signaling protocol, in virtual time.
import { Room } from "../client/index.js";
import type { ListcastError } from "../client/index.js";
import type {
  BrowserMessage,
  GatewayHealth,
  GatewayMessage,
  ParticipantDescription,
} from "../client/protocol.js";
import { installBrowser } from "./fake_browser.js";
import type { FakeSocket, SocketPeer } from "./fake_browser.js";
import { VirtualClock } from "./virtual_clock.js";

const RECORD_LIFETIME_MS = 120_000;

export const BOB: ParticipantDescription = {
  member_id: 2,
  identity: "bob",
  metadata: null,
  tracks: [{ track_id: 0, kind: "video", codec: "vp8", label: "camera", muted: false }],
};

export class FakeGateway implements SocketPeer {
  link: SocketPeer["link"] = "up";
  /** Without a directory, a join gets this error, and a leave only heartbeats. */
  directoryError?: "directory_unavailable" | "outcome_unknown";
  /** The requests that get `gateway_full`, with a retry time of 2 s. */
  refusedRequests: ("join" | "standby" | "urgent")[] = [];
  dropsMedia = false;
  openDelayMs?: number;
  isIsolated = false;
  isPartitioned = false;
  reachesCluster = true;
  refusedSocketCount = 0;
  issuesRecords = true;
  health: GatewayHealth = "good";
  /** Its answer to `hand_over`. Release 0.5.0 does not know the type. */
  handover: "ready" | "unknown" | "silent" = "ready";
  machine?: number;
  url: string;
  readonly receivedMessages: BrowserMessage[] = [];
  private readonly sockets = new Set<FakeSocket>();
  private activeSocket?: FakeSocket;

  constructor(
    private readonly service: FakeService,
    readonly name: string,
    readonly site: string,
  ) {
    this.url = `http://${name}`;
    setInterval(() => this.sendMessage(this.createHeartbeat()), 200);
    setInterval(() => this.isIsolated && this.sendError("isolated", false), 1000);
    setInterval(() => {
      if (this.isPartitioned) this.sendMessage({ type: "partitioned", ...service.completeCall });
    }, 1000);
  }

  sendMessage(message: GatewayMessage): void {
    this.activeSocket?.deliverMessage(message);
  }

  sendError(code: string, fatal: boolean): void {
    this.sendMessage({ type: "error", code, message: code, fatal });
  }

  sendGateways(): void {
    this.sendMessage({ type: "gateways", ...this.describeGateways() });
  }

  closeSockets(): void {
    this.sockets.forEach((socket) => socket.closeRemotely());
  }

  handleMessage(socket: FakeSocket, message: BrowserMessage): void {
    this.sockets.add(socket);
    this.receivedMessages.push(message);
    if (["join", "resume", "leave", "cancel_join"].includes(message.type))
      this.activeSocket = socket;
    const request = message.type === "standby" && message.urgent ? "urgent" : message.type;
    if (this.refusedRequests.some((refused) => refused === request)) {
      if (request === "join") this.sendGateways();
      const error = { code: "gateway_full", message: "full", fatal: true, retry_after_ms: 2000 };
      socket.deliverMessage({ type: "error", ...error });
    } else if (message.type === "offer") {
      socket.deliverMessage({ type: "answer", sdp: this.name });
    } else if (message.type === "state") {
      socket.deliverMessage({ type: "state_applied", version: message.version });
    } else if (message.type === "hand_over") {
      const refusal = { code: "invalid_message", message: "", fatal: false, request: "hand_over" };
      if (this.handover === "ready") socket.deliverMessage({ type: "handover_ready" });
      if (this.handover === "unknown") socket.deliverMessage({ type: "error", ...refusal });
    } else if (message.type === "probe") {
      socket.deliverMessage({
        type: "probe_result",
        reaches_cluster: this.reachesCluster,
        has_room: !this.refusedRequests.includes("join"),
        roster_version: message.reads_roster ? this.service.savedRosterVersion : undefined,
      });
    } else if (message.type === "standby") {
      socket.deliverMessage({ type: "standby_ready", gateway: this.name, machine: this.machine });
    } else if (message.type === "heartbeat" && socket !== this.activeSocket) {
      socket.deliverMessage(this.createHeartbeat());
    } else if (message.type === "join" && message.accepts_redirect && this.isRedirecting()) {
      socket.deliverMessage({ type: "redirect", ...this.describeGateways() });
    } else if (["leave", "cancel_join"].includes(message.type) && !this.directoryError) {
      this.service.isMember = false;
      this.sendMessage({ type: "left" });
    } else if (message.type === "join" && this.directoryError) {
      this.sendGateways();
      this.sendError(this.directoryError, true);
    } else if (message.type === "join") {
      this.service.isMember = true;
      this.admitMember();
    } else if (message.type === "resume") {
      if (Date.now() < Number(message.record)) this.admitMember();
      else this.sendError("invalid_record", true);
    }
  }

  private createHeartbeat(): GatewayMessage {
    return { type: "heartbeat", silence_ms: 0, health: this.health };
  }

  private isRedirecting(): boolean {
    return this.service.hasAffinity && this.service.listSite(this.site)[0] !== this;
  }

  private describeGateways(): { gateway: string; gateways: FakeGateway[]; standby_sites: string[] } {
    const sites = this.service.nearSites.filter((site) => site !== this.site);
    return { gateway: this.name, gateways: this.service.gateways, standby_sites: sites };
  }

  private admitMember(): void {
    const member = { call: "demo", identity: "ann", member_id: 1 };
    this.sendMessage({ type: "joined", ...member, ...this.describeGateways() });
    this.service.rosterMessages.forEach((message) => this.sendMessage(message));
    if (this.issuesRecords)
      this.sendMessage({ type: "resumption", record: String(Date.now() + RECORD_LIFETIME_MS) });
    if (!this.isIsolated) this.sendMessage({ type: "reachable" });
  }

  toJSON(): object {
    return { name: this.name, site: this.site, url: this.url, machine: this.machine };
  }
}

export class FakeService {
  readonly clock = new VirtualClock();
  readonly window = installBrowser((url) => this.routeRequest(new URL(url)));
  readonly gateways: FakeGateway[] = [];
  readonly room = new Room();
  /** The names of the room's events, and the codes of its errors. */
  readonly events: string[] = [];
  /** What a gateway sends after `joined`. */
  rosterMessages: GatewayMessage[] = [
    { type: "participants", roster_version: 1, participants: [BOB] },
  ];
  isMember = false;
  /** The call prefers each site's first gateway. */
  hasAffinity = false;
  /** The gateways name these sites for standbys. */
  nearSites: string[] = [];
  /** What `partitioned` says of a call whose members all hear each other. */
  completeCall?: { roster_version: number; member_count: number };
  savedRosterVersion = 1;
  /** Returns the name of the gateway that gets a request to `http://balancer`. */
  balanceRequest = (requestedName: string | null): string => requestedName ?? "a0";

  /** The gateways are named a0, a1, and so on in site a, b0 in site b. */
  constructor(...countsBySite: number[]) {
    countsBySite.forEach((count, siteIndex) => {
      for (let index = 0; index < count; ++index) this.addGateway("abcdef".charAt(siteIndex));
    });
    for (const name of ["trackSubscribed", "trackUnsubscribed", "localTrackUnpublished"] as const)
      this.room.on(name, () => this.events.push(name));
    for (const name of ["disconnected", "error"] as const)
      this.room.on(name, ({ code }) => this.events.push(`${name}: ${code}`));
  }

  addGateway(site: string): void {
    this.gateways.push(new FakeGateway(this, `${site}${this.listSite(site).length}`, site));
  }

  getGateway(name: string): FakeGateway {
    const gateway = this.gateways.find((candidate) => candidate.name === name);
    if (!gateway) throw new Error(`there is no gateway ${name}`);
    return gateway;
  }

  routeRequest({ hostname, searchParams }: URL): FakeGateway {
    const isBalanced = hostname === "balancer";
    return this.getGateway(isBalanced ? this.balanceRequest(searchParams.get("gateway")) : hostname);
  }

  listSite(site: string): FakeGateway[] {
    return this.gateways.filter((gateway) => gateway.site === site);
  }

  listMessages<Type extends BrowserMessage["type"]>(
    type: Type,
  ): (BrowserMessage & { type: Type })[] {
    return this.gateways
      .flatMap(({ receivedMessages }) => receivedMessages)
      .filter((message): message is BrowserMessage & { type: Type } => message.type === type);
  }

  /** Returns the result of `promise` after `durationMs`. */
  async runWith<Result>(promise: Promise<Result>, durationMs: number): Promise<Result | "pending"> {
    await this.clock.runFor(durationMs);
    return Promise.race([promise, Promise.resolve("pending" as const)]);
  }

  /** Returns `connected`, or the error's code. By then the room has a standby. */
  connectRoom(gateways = [this.getGateway("a0")]): Promise<string> {
    const urls = gateways.map(({ url }) => url);
    const result = this.room.connect(urls, "token").then(
      () => "connected",
      ({ code }: ListcastError) => code,
    );
    return this.runWith(result, 1000);
  }

  /** Closes the active gateway, and waits for the move. */
  async moveRoom(): Promise<void> {
    this.getGateway(this.room.gateway).closeSockets();
    await this.clock.runFor(1000);
  }
}
