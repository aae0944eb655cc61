// The names that the page shows for participants.
import type { Participant, Room } from "../client/index.js";
import { getDisplayName } from "./invitation.js";

/** The name of its token or from the backend, or else its identity. */
export function getParticipantName({ identity, profile }: Participant): string {
  return getDisplayName(profile.name.trim() || identity);
}

/** Also for an identity that has left. */
export function findParticipantName(room: Room, identity: string): string {
  const local = room.localParticipant;
  const participant = identity === local.identity ? local : room.remoteParticipants.get(identity);
  return participant ? getParticipantName(participant) : getDisplayName(identity);
}
