// The body of a function that holds the members of one kind of client: "web" (Listcast's browser
// client), "lk" (livekit-client) or "node" (rtc-node). members.py has the same events for the SDK.
const [clientKind] = values;
const [SAMPLE_INTERVAL_MS, MESSAGE_INTERVAL_MS, TICK_INTERVAL_MS] = [50, 100, 200];
const [WIDTH, HEIGHT, FRAME_RATE, SAMPLE_RATE] = [160, 90, 10, 48000];
const ListcastRoom = clientKind === "web" && room.constructor;
const [events, rooms] = [[], {}];
const addEvent = (type, member, fields) =>
  events.push({ type, member, time: Date.now() / 1000, ...fields });
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
const createText = (sender, sequence, size) =>
  `${sender} ${sequence} ${size} `.padEnd(size, `${sequence}-`);
let isSending = true;

// A timer that is late shows that the process was short of CPU time.
let tickTime = Date.now();
setInterval(() => {
  addEvent("tick", clientKind, { interval: (Date.now() - tickTime) / 1000 });
  tickTime = Date.now();
}, TICK_INTERVAL_MS);

function recordMessage(member, sender, topic, payload) {
  const text = new TextDecoder().decode(payload);
  if (topic === "listcast.data_failure") return addEvent("data_failure", member, JSON.parse(text));
  const [origin, sequence, size] = text.split(" ");
  const is_intact = text === createText(origin, sequence, +size);
  const stated_sender = sender ?? "";
  addEvent("data", member, { sender: origin, stated_sender, topic, sequence: +sequence, is_intact });
}

async function sendMessages(member, memberRoom) {
  for (let sequence = 0; isSending && rooms[member] === memberRoom; sequence++) {
    await sleep(MESSAGE_INTERVAL_MS);
    const others = [...memberRoom.remoteParticipants.keys()];
    const reliable = sequence % 5 !== 0;
    const topic = reliable ? "reliable" : "lossy";
    const addressed = sequence % 7 || !others.length ? [] : [others[sequence % others.length]];
    const size = reliable && sequence % 31 === 0 ? 2000 + ((sequence * 997) % 12000) : 40;
    const payload = new TextEncoder().encode(createText(member, sequence, size));
    const recipients = addressed.length ? addressed : others;
    addEvent("data_sent", member, { sequence, topic, recipients, is_addressed: !!addressed.length });
    const recordResult = ({ unconfirmed }) =>
      reliable && addEvent("data_result", member, { sequence, unconfirmed });
    const recordError = () => recordResult({ unconfirmed: recipients });
    const participant = memberRoom.localParticipant;
    if (ListcastRoom) {
      const options = { topic, reliable, recipients: addressed };
      (async () => recordResult(await participant.sendData(payload, options)))().catch(recordError);
    } else {
      const destinations = { destinationIdentities: addressed, destination_identities: addressed };
      await participant.publishData(payload, { topic, reliable, ...destinations }).catch(recordError);
    }
  }
}

/** A source's timestamp changes when a frame leaves the jitter buffer. */
function recordBrowserTrack(member, memberRoom, track, sender) {
  if (track.kind === "audio") track.attach();
  let lastTimestamp;
  const timer = setInterval(() => {
    const timestamp = track.receiver?.getSynchronizationSources()[0]?.rtpTimestamp ?? lastTimestamp;
    if (timestamp !== lastTimestamp) addEvent("media", member, { sender, kind: track.kind });
    lastTimestamp = timestamp;
  }, SAMPLE_INTERVAL_MS);
  memberRoom.on("trackUnsubscribed", (ended) => ended === track && clearInterval(timer));
}

async function recordNodeTrack(member, memberRoom, track, sender) {
  const kind = track.kind === livekit.TrackKind.KIND_VIDEO ? "video" : "audio";
  const options = { sampleRate: 8000, frameSizeMs: SAMPLE_INTERVAL_MS };
  const stream =
    kind === "video" ? new livekit.VideoStream(track) : new livekit.AudioStream(track, options);
  // The SDK reuses an ended track's decoder for a later one.
  let hasEnded = false;
  memberRoom
    .on("trackUnsubscribed", (ended) => (hasEnded ||= ended.sid === track.sid))
    .on("participantDisconnected", ({ identity }) => (hasEnded ||= identity === sender));
  for await (const { data } of stream) {
    if (hasEnded) break;
    if (kind === "video" || data.some((sample) => Math.abs(sample) > 1000))
      addEvent("media", member, { sender, kind });
  }
}

async function createBrowserTracks() {
  // Noise, because Opus sends almost nothing during silence.
  const context = new AudioContext();
  const buffer = context.createBuffer(1, context.sampleRate, context.sampleRate);
  buffer.copyToChannel(buffer.getChannelData(0).map(() => Math.random() - 0.5), 0);
  const noise = new AudioBufferSourceNode(context, { buffer, loop: true });
  noise.start();
  const video = { width: WIDTH, height: HEIGHT, frameRate: FRAME_RATE };
  return {
    microphone: noise.connect(context.createMediaStreamDestination()).stream.getTracks()[0],
    camera: (await navigator.mediaDevices.getUserMedia({ video })).getTracks()[0],
  };
}
const browserTracks = clientKind === "node" ? undefined : await createBrowserTracks();

async function publishBrowserTracks(_member, { localParticipant }) {
  for (const [source, track] of Object.entries(browserTracks))
    await localParticipant.publishTrack(track.clone(), { source, simulcast: false, dtx: false });
}

async function publishNodeTracks(member, memberRoom) {
  const { AudioFrame, LocalAudioTrack, LocalVideoTrack, TrackSource, VideoFrame } = livekit;
  const microphone = new livekit.AudioSource(SAMPLE_RATE, 1, 300);
  const camera = new livekit.VideoSource(WIDTH, HEIGHT);
  memberRoom.publishSource = (source) => memberRoom.localParticipant.publishTrack(
    source === TrackSource.SOURCE_CAMERA
      ? LocalVideoTrack.createVideoTrack("camera", camera)
      : LocalAudioTrack.createAudioTrack("microphone", microphone),
    new livekit.TrackPublishOptions({ source, dtx: false }));
  await memberRoom.publishSource(TrackSource.SOURCE_MICROPHONE);
  await memberRoom.publishSource(TrackSource.SOURCE_CAMERA);
  const samples = Int16Array.from({ length: SAMPLE_RATE / FRAME_RATE }, () => 3e4 * (Math.random() - 0.5));
  while (rooms[member] === memberRoom) {
    const pixels = new Uint8Array((WIDTH * HEIGHT * 3) / 2).fill(Date.now() / 20);
    camera.captureFrame(new VideoFrame(pixels, WIDTH, HEIGHT, livekit.VideoBufferType.I420));
    await microphone.captureFrame(new AudioFrame(samples, SAMPLE_RATE, 1, samples.length));
  }
}

globalThis.recorder = {
  async joinCall(member, urls, token) {
    const memberRoom = new (ListcastRoom || livekit.Room)();
    memberRoom.setMaxListeners?.(0);
    const recordTrack = browserTracks ? recordBrowserTrack : recordNodeTrack;
    memberRoom
      .on("participantConnected", ({ identity }) => addEvent("added", member, { sender: identity }))
      .on("participantDisconnected", ({ identity }) =>
        addEvent("removed", member, { sender: identity }))
      .on("roomMetadataChanged", (value) => addEvent("metadata", member, { value }))
      .on("trackSubscribed", (track, ...rest) =>
        recordTrack(member, memberRoom, track, rest.at(-1).identity))
      .on("dataReceived", (data, participant, _kind, topic) => ListcastRoom
        ? recordMessage(member, data.identity, data.topic, data.payload)
        : recordMessage(member, participant?.identity, topic, data))
      .on("reconnecting", () => addEvent("reconnecting", member))
      .on("reconnected", () => addEvent("reconnected", member, { gateway: memberRoom.gateway }))
      .on("disconnected", (reason) => {
        addEvent("disconnected", member, { reason: reason?.code ?? reason });
        delete rooms[member];
      });
    addEvent("join", member);
    try {
      await memberRoom.connect(ListcastRoom ? urls : urls[0], token);
    } catch (error) {
      return addEvent("join_failed", member, { error: `${error.code} ${error.message}` });
    }
    rooms[member] = memberRoom;
    addEvent("join_saved", member, { others: [...memberRoom.remoteParticipants.keys()] });
    void sendMessages(member, memberRoom);
    await (browserTracks ? publishBrowserTracks : publishNodeTracks)(member, memberRoom).catch(
      (error) => addEvent("publish_failed", member, { error: error.message }));
  },
  async leaveCall(member) {
    const memberRoom = rooms[member];
    if (!memberRoom) return;
    delete rooms[member];
    addEvent("leave", member);
    // Only Listcast's client reports whether a leave is saved.
    if ((await memberRoom.disconnect()) === true) addEvent("leave_saved", member);
  },
  /** livekit-client stays muted after the backend's unmute, until its user turns the track on. */
  async enableTracks(member, republishedSource) {
    if (ListcastRoom) return;
    const { localParticipant, publishSource } = rooms[member];
    for (const publication of [...localParticipant.trackPublications.values()]) {
      if (browserTracks) {
        await publication.unmute();
      } else if (publication.source === livekit.TrackSource[republishedSource]) {
        await localParticipant.unpublishTrack(publication.sid);
        await publishSource(publication.source);
      }
    }
  },
  stopSending: () => (isSending = false),
  takeEvents: () => events.splice(0),
};
