export type { TextReceipt } from "./chat.js";
export type { LocalParticipant } from "./local_participant.js";
export type { LocalTrackPublication, PublishOptions } from "./local_track.js";
export type { MediaOptions as RoomOptions } from "./media_connection.js";
export { ListcastError } from "./protocol.js";
export type { ConnectionQuality, Grants, QualityReport, TrackKind } from "./protocol.js";
export type { RemoteParticipant, RemoteTrack, VideoPreference } from "./remote_participant.js";
export { Room } from "./room.js";
export type { ConnectionState, Participant, RoomEvents } from "./room.js";
