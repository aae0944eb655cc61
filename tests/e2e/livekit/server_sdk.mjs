// Runs livekit-server-sdk for a test: one JSON request and one JSON answer per line.
// It reads LIVEKIT_URL, LIVEKIT_API_KEY and LIVEKIT_API_SECRET.
import readline from "node:readline";
import { AccessToken, DataPacket_Kind, RoomServiceClient, WebhookReceiver } from "livekit-server-sdk";

const { LIVEKIT_URL, LIVEKIT_API_KEY, LIVEKIT_API_SECRET } = process.env;
const service = new RoomServiceClient(LIVEKIT_URL);
const operations = {
  createToken(options, grant) {
    const token = new AccessToken(undefined, undefined, options);
    token.addGrant(grant);
    return token.toJwt();
  },
  sendText: (room, text, options) =>
    service.sendData(room, new TextEncoder().encode(text), DataPacket_Kind.RELIABLE, options),
  receiveWebhook: (body, authorization) =>
    new WebhookReceiver(LIVEKIT_API_KEY, LIVEKIT_API_SECRET).receive(body, authorization),
};

for await (const line of readline.createInterface(process.stdin)) {
  const [name, ...values] = JSON.parse(line);
  const owner = name in operations ? operations : service;
  try {
    console.log(JSON.stringify({ result: (await owner[name](...values)) ?? null }));
  } catch ({ code, status, message }) {
    console.log(JSON.stringify({ error: { code, status, message } }));
  }
}
