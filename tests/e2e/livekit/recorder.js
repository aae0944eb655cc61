// What both kinds of LiveKit client record of their room.

/** Appends the room's events and data messages to `record`. */
export function recordRoom(room, record) {
  const describeValue = (value) => value?.identity ?? value?.trackName ?? value?.name ?? value;
  const names = [
    "disconnected", "reconnected", "participantConnected", "participantDisconnected",
    "trackPublished", "trackUnpublished", "trackMuted", "trackUnmuted", "roomMetadataChanged",
  ];
  for (const name of names)
    room.on(name, (...values) => record.events.push([name, ...values.map(describeValue)]));
  room.on("dataReceived", (payload, participant, _kind, topic) => {
    record.data.push([participant?.identity ?? "", topic ?? "", new TextDecoder().decode(payload)]);
    recordMedia(record, participant?.identity, "data");
  });
}

/** `media` has the times, in seconds, at which "identity kind" has made progress. */
export function createRecord() {
  return { events: [], data: [], media: {} };
}

export function recordMedia(record, identity, kind) {
  (record.media[`${identity} ${kind}`] ??= []).push(Date.now() / 1000);
}
