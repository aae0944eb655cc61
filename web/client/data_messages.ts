import { checkText, LIMITS, ListcastError } from "./protocol.js";
import type { BrowserMessage, DataResult, IncomingData, OutgoingData } from "./protocol.js";

// A gateway accepts 100 messages per second, of any type.
const MIN_SEND_INTERVAL_MS = 20;
const MAX_BATCH_LENGTH = 96 * 1024;
const MAX_BATCH_COUNT = 256;
// Of the messages without a result. A gateway's queue is as large, and counts in the same way.
const MAX_PENDING_BYTES = 1024 * 1024;
const MIN_PENDING_BYTES = 256;

export interface DataOptions {
  topic?: string;
  /** Identities. By default, all other members. */
  recipients?: string[];
  /** By default, a message arrives once and in order. With false, it arrives at most once. */
  reliable?: boolean;
}

export interface DataReceipt {
  /** The identities that may lack a reliable message. */
  unconfirmed: string[];
}

export interface ReceivedData {
  payload: Uint8Array;
  topic: string;
  /** The sender's. It may be a hidden member, and is empty for the backend. */
  identity: string;
  reliable: boolean;
}

interface PendingData {
  message: OutgoingData;
  size: number;
  resolve(receipt: DataReceipt): void;
  reject(error: ListcastError): void;
}

function checkOptions(payload: Uint8Array, { topic = "", recipients = [] }: DataOptions): void {
  if (!(payload instanceof Uint8Array)) throw new TypeError("payload is not a Uint8Array");
  checkText("topic", topic, LIMITS.dataTopicBytes);
  recipients.forEach((identity) => checkText("a recipient", identity, LIMITS.identityBytes));
  if (payload.length <= LIMITS.dataBytes && recipients.length <= LIMITS.dataRecipients) return;
  throw new ListcastError(
    "invalid_message",
    `the message has ${payload.length} bytes and ${recipients.length} recipients; ` +
      `the limits are ${LIMITS.dataBytes} and ${LIMITS.dataRecipients}`,
  );
}

/** The data messages of one membership. A reliable one is kept until it has a result. */
export class DataMessages {
  private lastId = 0;
  private readonly pending = new Map<number, PendingData>();
  private pendingBytes = 0;
  private unsent: OutgoingData[] = [];
  // By the sender's member id.
  private readonly receivedIds = new Map<number, number>();
  private readonly unconfirmedSenders = new Set<number>();
  private timer?: number;

  /** `sendMessage` returns false without an active connection. */
  constructor(private readonly sendMessage: (message: BrowserMessage) => boolean) {}

  addMessage(payload: Uint8Array, options: DataOptions): Promise<DataReceipt> {
    checkOptions(payload, options);
    const { topic = "", recipients = [], reliable = true } = options;
    const message = { id: 0, topic, recipients, payload: btoa(String.fromCharCode(...payload)) };
    const size = Math.max(payload.length, MIN_PENDING_BYTES);
    if (reliable && this.pendingBytes + size > MAX_PENDING_BYTES)
      throw new ListcastError("queue_full", `${this.pendingBytes} bytes await their results`);
    if (reliable || this.unsent.length < MAX_BATCH_COUNT) this.unsent.push(message);
    const receipt = new Promise<DataReceipt>((resolve, reject) => {
      if (!reliable) return resolve({ unconfirmed: [] });
      message.id = ++this.lastId;
      this.pendingBytes += size;
      this.pending.set(message.id, { message, size, resolve, reject });
    });
    this.sendBatch();
    return receipt;
  }

  /** Repeats the messages without a result at a new gateway. Their receivers drop repetitions. */
  restartConnection(): void {
    this.unsent = [...this.pending.values()].map(({ message }) => message);
    this.sendBatch();
  }

  applyResult({ id, unconfirmed, error }: DataResult): void {
    const entry = this.pending.get(id);
    if (!entry) return;
    this.pending.delete(id);
    this.pendingBytes -= entry.size;
    if (error) entry.reject(new ListcastError(error, "the gateway has refused the message"));
    else entry.resolve({ unconfirmed });
  }

  /** Returns undefined for a repetition. */
  acceptMessage({ member_id, identity, id, topic, payload }: IncomingData): ReceivedData | undefined {
    const previousId = this.receivedIds.get(member_id) ?? 0;
    if (id !== 0) {
      this.receivedIds.set(member_id, Math.max(id, previousId));
      this.unconfirmedSenders.add(member_id);
      this.sendBatch();
      if (id <= previousId) return undefined;
    }
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    return { payload: bytes, topic, identity, reliable: id !== 0 || member_id === 0 };
  }

  /** Sends a last batch, and rejects the messages without a result. */
  failMessages(reason: ListcastError): void {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.sendBatch();
    this.pending.forEach((entry) => entry.reject(reason));
    this.pending.clear();
    this.pendingBytes = 0;
    this.unsent = [];
  }

  private sendBatch(): void {
    if (this.timer !== undefined || this.unsent.length + this.unconfirmedSenders.size === 0) return;
    let length = 0;
    const messages = this.unsent
      .slice(0, MAX_BATCH_COUNT)
      .filter((message) => (length += new Blob([JSON.stringify(message)]).size) <= MAX_BATCH_LENGTH);
    const confirmations = [...this.unconfirmedSenders].map((member_id) => ({
      member_id,
      id: this.receivedIds.get(member_id) ?? 0,
    }));
    if (!this.sendMessage({ type: "data", messages, confirmations })) return;
    for (const message of this.unsent.splice(0, messages.length)) message.repeated = true;
    this.unconfirmedSenders.clear();
    this.timer = setTimeout(() => {
      this.timer = undefined;
      this.sendBatch();
    }, MIN_SEND_INTERVAL_MS);
  }
}
