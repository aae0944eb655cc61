// The body of a function that runs in the meeting page. It holds several members, so that all
// events have one clock, and appends the sender's identity and a sequence number to each frame.
const IDENTITY_BYTES = 8;
const TRAILER_BYTES = IDENTITY_BYTES + 4;
const workerSource = `
  const [events, sequences] = [[], {}];
  onmessage = () => postMessage(events);
  // Chromium collects an idle transformer that has no reference, and then passes it no frame.
  const transformers = [];
  addEventListener("rtctransform", ({ transformer }) => transformers.push(transformer));
  onrtctransform = ({ transformer: { readable, writable, options } }) =>
    readable.pipeThrough(new TransformStream({
      transform(frame, controller) {
        const { type, member, kind } = options;
        const event = { type, member, kind, time: Date.now() / 1000 };
        const bytes = new Uint8Array(frame.data);
        if (type === "send") {
          const output = new Uint8Array(bytes.length + ${TRAILER_BYTES});
          event.sequence = sequences[member + kind] = (sequences[member + kind] ?? 0) + 1;
          output.set(bytes);
          output.set(new TextEncoder().encode(member.padEnd(${IDENTITY_BYTES})), bytes.length);
          new DataView(output.buffer).setUint32(output.length - 4, event.sequence);
          frame.data = output.buffer;
        } else {
          if (bytes.length < ${TRAILER_BYTES}) return;
          event.sender = new TextDecoder().decode(bytes.slice(-${TRAILER_BYTES}, -4)).trim();
          event.expected_sender = options.sender;
          event.sequence = new DataView(bytes.buffer).getUint32(bytes.length - 4);
          frame.data = bytes.slice(0, -${TRAILER_BYTES}).buffer;
        }
        events.push(event);
        controller.enqueue(frame);
      },
    })).pipeTo(writable);`;
const worker = new Worker(
  URL.createObjectURL(new Blob([workerSource], { type: "text/javascript" })),
);
const events = [];
const rooms = {};
const addEvent = (type, member, fields) =>
  events.push({ type, member, time: Date.now() / 1000, ...fields });

// Noise, because Opus sends almost nothing during silence.
const context = new AudioContext();
const buffer = context.createBuffer(1, context.sampleRate, context.sampleRate);
buffer.copyToChannel(buffer.getChannelData(0).map(() => Math.random() - 0.5), 0);
const noise = new AudioBufferSourceNode(context, { buffer, loop: true });
const microphone = noise.connect(context.createMediaStreamDestination()).stream;
noise.start();
const camera = await navigator.mediaDevices.getUserMedia({
  video: { width: 160, height: 90, frameRate: 10 },
});

// A timer that is late shows that the page was short of CPU time.
let tickTime = Date.now();
let textCount = 0;
const timer = setInterval(() => {
  addEvent("tick", "", { interval: (Date.now() - tickTime) / 1000 });
  tickTime = Date.now();
  for (const [member, { state, localParticipant }] of Object.entries(rooms)) {
    if (!["connected", "reconnecting"].includes(state)) continue;
    const sequence = ++textCount;
    const receivers = [...rooms[member].remoteParticipants.keys()];
    addEvent("text_sent", member, { sequence });
    void localParticipant.sendText(`${member} ${sequence}`).then(({ undelivered }) =>
      addEvent("receipt", member, { sequence, receivers, undelivered }));
  }
}, 200);

window.recorder = {
  rooms,
  listGateways: () => Object.values(rooms).filter(({ session }) => session).map((r) => r.gateway),
  async joinCall(member, urls, token, isPublishing) {
    const addTransform = (endpoint, options) =>
      (endpoint.transform = new RTCRtpScriptTransform(worker, { member, ...options }));
    const memberRoom = (rooms[member] = new room.constructor({
      configureSender: (sender, { track }) =>
        addTransform(sender, { type: "send", kind: track.kind }),
      configureReceiver: (receiver, { kind, participant }) =>
        addTransform(receiver, { type: "frame", kind, sender: participant.identity }),
    }));
    memberRoom
      .on("participantConnected", ({ identity }) => addEvent("added", member, { sender: identity }))
      .on("participantDisconnected", ({ identity }) =>
        addEvent("removed", member, { sender: identity }))
      .on("textReceived", (text, identity) => {
        const [sender, sequence] = text.split(" ");
        addEvent("text", member, { sender, expected_sender: identity, sequence: +sequence });
      })
      .on("disconnected", ({ code }) => addEvent("disconnected", member, { code }))
      .on("reconnected", () => addEvent("reconnected", member, { gateway: memberRoom.gateway }));
    addEvent("join", member);
    try {
      await memberRoom.connect(urls, token);
    } catch ({ code }) {
      return addEvent("join_failed", member, { code });
    }
    addEvent("join_saved", member, { gateway: memberRoom.gateway });
    if (isPublishing) recorder.publishTracks(member);
  },
  publishTracks(member) {
    for (const track of [...microphone.getTracks(), ...camera.getTracks()]) {
      const source = track.kind === "audio" ? "microphone" : "camera";
      rooms[member].localParticipant.publishTrack(track.clone(), { source, simulcast: false });
    }
  },
  async leaveCall(member) {
    if (rooms[member].state === "disconnected") return;
    addEvent("leave", member);
    addEvent((await rooms[member].disconnect()) ? "leave_saved" : "leave_unknown", member);
  },
  setSubscribed(member, sender, isSubscribed) {
    rooms[member].remoteParticipants.get(sender).setSubscribed(isSubscribed);
    addEvent(isSubscribed ? "subscribe" : "unsubscribe", member, { sender });
  },
  async stopRecording() {
    clearInterval(timer);
    addEvent("end", "");
    await new Promise((resolve) => setTimeout(resolve, 3000));
    return recorder.readEvents();
  },
  async readEvents() {
    worker.postMessage("");
    const { data } = await new Promise((resolve) => (worker.onmessage = resolve));
    return [...events, ...data];
  },
};
