// The messages of the signaling protocol (docs/signaling.md).

export type TrackKind = "audio" | "video";
/** `lost`: nothing arrives from the participant. `unknown`: it is not measured yet. */
export type ConnectionQuality = "excellent" | "good" | "poor" | "lost" | "unknown";

export interface Gateway {
  name: string;
  site: string;
  url: string;
  /** Gateways with the same number fail together. */
  machine?: number;
}

/** `bad`: the gateway has lost its relays, or delays media. `doubtful`: it may be about to. */
export type GatewayHealth = "good" | "doubtful" | "slow" | "no_relay";

export interface TrackDescription {
  track_id: number;
  kind: TrackKind;
  codec: string;
  label: string;
  muted: boolean;
}

/** From the token or the backend, so unlike a participant's `metadata` it can be trusted. */
export interface Profile {
  name: string;
  metadata: string;
  attributes: Record<string, string>;
}

/** What the backend mutes. A label that starts with `screen` makes a track one of the last two. */
export type MutedSource = "microphone" | "camera" | "screen" | "screen_audio";

export function classifySource(kind: string, label: string): MutedSource {
  if (label.startsWith("screen")) return kind === "video" ? "screen" : "screen_audio";
  return kind === "video" ? "camera" : "microphone";
}

/** The gateway omits what is empty. */
export interface RoomState {
  profile?: Profile;
  muted_sources?: MutedSource[];
}

export interface ParticipantDescription extends RoomState {
  member_id: number;
  identity: string;
  /** Null until it has arrived, and for an SDK member. */
  metadata: string | null;
  tracks: TrackDescription[];
  /** The gateway has not heard from the member yet, so what the room knows is newer. */
  has_outdated_tracks?: boolean;
}

export interface QualityReport {
  member_id: number;
  quality: ConnectionQuality;
  /** The lost fraction of the packets. */
  loss: number;
  lossy_hop: { kind: "uplink" | "downlink" | "upstream"; name: string } | null;
  /** The unmuted tracks of which nothing has arrived for 2 s. */
  stalled_track_ids: number[];
}

export interface Grants {
  publish: boolean;
  subscribe: boolean;
  /** Whether `sendText` is allowed. Absent if it equals `publish`. */
  publish_data?: boolean;
}

export interface IncomingMessage {
  member_id: number;
  identity: string;
  sequence: number;
  text: string;
}

export interface OutgoingMessage {
  sequence: number;
  text: string;
  recipients: number[];
}

export interface Receipt {
  member_id: number;
  /** The newest message that the member has received, or null if it receives none. */
  sequence: number | null;
}

export interface DesiredState {
  metadata: string;
  muted_labels: string[];
  excluded_identities: string[];
  members: {
    member_id: number;
    received_sequence: number;
    video_enabled?: boolean;
    max_layer?: number;
    thumbnail?: boolean;
    priority?: number;
  }[];
  roster_version: number;
  token?: string;
  token_version?: number;
}

/** `id` is 0 for a lossy message, and `payload` is in base64. */
export interface OutgoingData {
  id: number;
  topic: string;
  recipients: string[];
  payload: string;
  repeated?: boolean;
  /** After a resumption, these two name the members at the time of `sendData`. */
  last_member_id?: number;
  expected?: string[];
}

export interface IncomingData extends Pick<OutgoingData, "id" | "topic" | "payload"> {
  /** Of a message from the backend. Unlike `id`, it is the same at every gateway. */
  backend_id?: string;
  /** After a gap: the highest id of this sender that the browser may lack. */
  missing_id?: number;
  member_id: number;
  identity: string;
}

export type DataConfirmation = Pick<IncomingData, "member_id" | "id" | "missing_id">;

export interface DataResult {
  id: number;
  unconfirmed: string[];
  error?: string;
}

export type GatewayMessage =
  | {
      type: "joined";
      call: string;
      identity: string;
      member_id: number;
      gateway: string;
      gateways: Gateway[];
      standby_sites?: string[];
    }
  | { type: "gateways"; gateway: string; gateways: Gateway[]; standby_sites?: string[] }
  | { type: "redirect"; gateway: string; gateways: Gateway[] }
  | { type: "left" | "reachable" | "confirm_join" | "handover_ready" }
  | { type: "standby_ready"; gateway?: string; machine?: number }
  | { type: "partitioned"; roster_version?: number; member_count?: number }
  | { type: "probe_result"; reaches_cluster: boolean; has_room?: boolean; roster_version?: number }
  | { type: "token_result"; token_version: number; accepted: boolean }
  | { type: "heartbeat"; silence_ms: number; health?: GatewayHealth }
  | { type: "answer"; sdp: string }
  | { type: "state_applied"; version: number }
  | ({ type: "grants"; roster_version: number } & Grants)
  | ({
      type: "participants";
      roster_version: number;
      participants: ParticipantDescription[];
      call_metadata?: string;
      last_member_id?: number;
    } & RoomState)
  | { type: "layer_demand"; publications: { mid: string; needed_layers: boolean[] }[] }
  | { type: "speakers"; member_ids: number[] }
  | { type: "rotation"; member_id: number; track_id: number; degrees: number }
  | { type: "quality"; members: QualityReport[] }
  | { type: "messages"; messages: IncomingMessage[] }
  | { type: "receipts"; receipts: Receipt[] }
  | ({ type: "data" } & IncomingData)
  | { type: "profile_result"; error?: { code: string; message: string } }
  | ({ type: "data_result" } & DataResult)
  | { type: "resumption"; record: string; ice_servers?: RTCIceServer[] }
  | {
      type: "error";
      code: string;
      message: string;
      fatal: boolean;
      request?: string;
      retry_after_ms?: number;
      by_backend?: boolean;
    };

export interface JoinParameters {
  token: string;
  timeout_ms?: number;
  page_id?: number;
  join_count?: number;
  accepts_redirect?: boolean;
}

export type BrowserMessage =
  | ({ type: "join" | "cancel_join" } & JoinParameters)
  | ({ type: "update_profile" } & Partial<Profile>)
  | { type: "standby"; record: string; urgent?: boolean; failover?: boolean; active_site?: string }
  | { type: "probe"; record: string; reads_roster?: boolean }
  | { type: "resume" | "leave"; record?: string; attempt: number; handover?: boolean; failover?: boolean }
  | {
      type: "offer";
      sdp: string;
      publications: { mid: string | null; label: string; track_ids?: number[] }[];
      subscriptions: {
        mid: string | null;
        member_id: number;
        track_id: number;
        synchronized?: boolean;
      }[];
      accepts_duplicates: boolean;
    }
  | ({ type: "state"; version: number; messages: OutgoingMessage[] } & DesiredState)
  | { type: "data"; messages: OutgoingData[]; confirmations: DataConfirmation[] }
  | { type: "heartbeat"; quiet?: boolean }
  | { type: "answer_applied" | "join_confirmation" | "hand_over" };

export const EMPTY_PROFILE: Profile = Object.freeze({
  attributes: Object.freeze({}),
  metadata: "",
  name: "",
});

/** The gateway's limits. */
export const LIMITS = {
  messageBytes: 1000,
  messagesPerState: 16,
  pendingMessages: 256,
  dataBytes: 16384,
  dataTopicBytes: 256,
  dataRecipients: 64,
  identityBytes: 128,
  metadataBytes: 512,
  tokenBytes: 4096,
  labelBytes: 64,
  layers: 16,
  excludedIdentities: 64,
  excludedIdentityBytes: 1536,
};

/** `code` is one of those in docs/browser.md. */
export class ListcastError extends Error {
  override readonly name = "ListcastError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** Throws unless `text` is a string of at most `maxBytes` in UTF-8, in which it returns the text. */
export function checkText(name: string, text: string, maxBytes: number): string {
  if (typeof text !== "string") {
    const type = Object.prototype.toString.call(text).slice("[object ".length, -1);
    throw new TypeError(`${name} has the type ${type}; expected a string`);
  }
  const bytes = new TextEncoder().encode(text);
  // The round trip replaces unpaired surrogates, which the gateway's JSON parser refuses.
  if (bytes.length <= maxBytes) return new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  const message = `${name} has ${bytes.length} bytes; the limit is ${maxBytes}`;
  throw new ListcastError("invalid_message", message);
}

/**
 * Replaces unpaired surrogates, as in a text that was cut inside an emoji. JSON.stringify escapes
 * exactly those, and the gateway's parser would refuse the whole message.
 */
export function serializeMessage(message: BrowserMessage): string {
  return JSON.stringify(message).replace(/\\(?:ud[89a-f]..|.)/g, (escape) =>
    escape.length > 2 ? "\ufffd" : escape,
  );
}
