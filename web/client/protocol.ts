// The messages of the signaling protocol (docs/gateway.md).

export type TrackKind = "audio" | "video";
export type ConnectionQuality = "excellent" | "good" | "poor";

export interface Gateway {
  name: string;
  site: string;
  url: string;
}

export interface TrackDescription {
  track_id: number;
  kind: TrackKind;
  codec: string;
  label: string;
  muted: boolean;
}

export interface ParticipantDescription {
  member_id: number;
  identity: string;
  tracks: TrackDescription[];
}

export interface QualityReport {
  member_id: number;
  quality: ConnectionQuality;
  /** The lost fraction of the packets. */
  loss: number;
  lossy_hop: { kind: "uplink" | "downlink" | "upstream"; name: string } | null;
}

export type GatewayMessage =
  | {
      type: "joined";
      call: string;
      identity: string;
      member_id: number;
      gateway: string;
      gateways: Gateway[];
    }
  | { type: "standby_ready" | "heartbeat" }
  | { type: "answer"; sdp: string }
  | { type: "participants"; participants: ParticipantDescription[] }
  | { type: "speakers"; member_ids: number[] }
  | { type: "quality"; members: QualityReport[] }
  | { type: "message"; member_id: number; identity: string; text: string; sequence: number }
  | { type: "resumption"; record: string }
  | { type: "error"; code: string; message: string; fatal: boolean; request?: string };

export type BrowserMessage =
  | { type: "join" | "refresh_token"; token: string }
  | { type: "standby"; record: string }
  | { type: "resume"; record: string; attempt: number }
  | {
      type: "offer";
      sdp: string;
      publications: { mid: string | null; label: string; muted: boolean }[];
      subscriptions: { mid: string | null; member_id: number; track_id: number }[];
    }
  | { type: "mute"; label: string; muted: boolean }
  | { type: "leave_sender" | "join_sender"; identity: string }
  | {
      type: "video_preference";
      identity: string;
      enabled?: boolean;
      max_layer?: number;
      priority?: number;
    }
  | { type: "message"; text: string }
  | { type: "leave" };

export const MAX_MESSAGE_BYTES = 1000;

/** `code` is one of the gateway's error codes, or `unreachable`, `left` or `not_connected`. */
export class ListcastError extends Error {
  override readonly name = "ListcastError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
