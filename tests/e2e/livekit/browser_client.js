// Exposes livekit-client and LiveKit's React components to a test's scripts.
import { LiveKitRoom, VideoConference } from "@livekit/components-react";
import * as livekit from "livekit-client";
import * as livekit1 from "livekit-client-1";
import { createElement } from "react";
import { createRoot } from "react-dom/client";
import { createRecord, recordMedia, recordRoom } from "./recorder.js";

const SAMPLE_INTERVAL_MS = 50;

async function sampleMedia(room, record, counts) {
  // Version 1 has the second names.
  for (const participant of (room.remoteParticipants ?? room.participants).values()) {
    const { identity, trackPublications, tracks } = participant;
    for (const { track } of (trackPublications ?? tracks).values()) {
      const report = await track?.getRTCStatsReport();
      for (const entry of report?.values() ?? []) {
        if (entry.type !== "inbound-rtp") continue;
        const count = track.kind === "video" ? entry.framesDecoded : entry.packetsReceived;
        const key = `${track.sid} ${entry.ssrc}`;
        if (count > (counts.get(key) ?? 0)) recordMedia(record, identity, track.kind);
        counts.set(key, count);
      }
    }
  }
}

window.livekit = livekit;
window.createRoom = ({ isVersion1, ...options }) => {
  const { Room } = isVersion1 ? livekit1 : livekit;
  const resolution = { width: 640, height: 360, frameRate: 15 };
  const room = (window.room = new Room({ videoCaptureDefaults: { resolution }, ...options }));
  const record = (window.record = createRecord());
  recordRoom(room, record);
  const counts = new Map();
  const sampleRepeatedly = () =>
    sampleMedia(room, record, counts).finally(() => setTimeout(sampleRepeatedly, SAMPLE_INTERVAL_MS));
  sampleRepeatedly();
};
window.renderConference = (serverUrl, token) => {
  const properties = { room: window.room, serverUrl, token, audio: true, video: true };
  createRoot(document.body.appendChild(document.createElement("div")))
    .render(createElement(LiveKitRoom, properties, createElement(VideoConference)));
};
