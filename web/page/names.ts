// The names that the page shows for participants.
import type { Participant, Room } from "../client/index.js";
import { getDisplayName } from "./invitation.js";

const VISIBLE_CHARACTER = /[^\s\p{Cc}\p{Default_Ignorable_Code_Point}]/u;

/** The name of its token or from the backend, or else its identity. */
export function getParticipantName({ identity, profile }: Participant): string {
  return getDisplayName(VISIBLE_CHARACTER.test(profile.name) ? profile.name : identity);
}

/** Also for an identity that has left. */
export function findParticipantName(room: Room, identity: string): string {
  const local = room.localParticipant;
  const participant = identity === local.identity ? local : room.remoteParticipants.get(identity);
  return participant ? getParticipantName(participant) : getDisplayName(identity);
}
