// The notices about the user's grants and mutes.
import type { Grants, MutedSource, Room } from "../client/index.js";
import { showNotice } from "./notices.js";

let previousMutedSources: MutedSource[] = [];

function formatList(words: string[], conjunction: string): string {
  return words.join(", ").replace(/, ([^,]*)$/, ` ${conjunction} $1`);
}

/** The invitation or the host may have set them. */
function describeGrants({ publish, subscribe, publish_data: canWrite = publish }: Grants): string {
  const permissions = Object.entries({ watch: subscribe, listen: subscribe, speak: publish, write: canWrite });
  const listVerbs = (isAllowed: boolean): string[] =>
    permissions.filter(([, value]) => value === isAllowed).map(([verb]) => verb);
  const [allowed, forbidden] = [formatList(listVerbs(true), "and"), formatList(listVerbs(false), "or")];
  if (!allowed) return "You may see only who is in the call.";
  return forbidden && `You may ${allowed}, but not ${forbidden}.`;
}

function formatSources(sources: MutedSource[]): string {
  return formatList(sources.map((source) => source.replace("_", " ")), "and");
}

export function showRestrictions(room: Room): void {
  const { grants, mutedSources } = room.localParticipant;
  showNotice("grants", describeGrants(grants));
  const liftedSources = previousMutedSources.filter((source) => !mutedSources.includes(source));
  if (!grants.publish || room.state === "disconnected") showNotice("mute", "");
  else if (mutedSources.length > 0)
    showNotice("mute", `The call's host or your invitation has muted your ${formatSources(mutedSources)}.`);
  else if (liftedSources.length > 0)
    showNotice("mute", `You can now turn on your ${formatSources(liftedSources)}.`);
  previousMutedSources = mutedSources;
}
