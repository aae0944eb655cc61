export type { LocalParticipant, LocalTrackPublication, PublishOptions } from "./local_participant.js";
export { ListcastError } from "./protocol.js";
export type { ConnectionQuality, QualityReport, TrackKind } from "./protocol.js";
export type { RemoteParticipant, RemoteTrack, VideoPreference } from "./remote_participant.js";
export { Room } from "./room.js";
export type { ConnectionState, Participant, RoomEvents } from "./room.js";
