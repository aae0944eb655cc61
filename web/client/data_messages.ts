import { checkText, LIMITS, ListcastError } from "./protocol.js";
import type { BrowserMessage, DataConfirmation, DataResult, IncomingData, OutgoingData } from "./protocol.js";

// A gateway accepts 100 messages per second, of any type, and counts one per 16 KiB.
const MIN_SEND_INTERVAL_MS = 20;
const MESSAGE_UNIT_LENGTH = 16 * 1024;
// How far a burst may run ahead of one such unit per interval.
const MAX_BURST_MS = 2000;
const MAX_LOSSY_DELAY_MS = 1000;
// The backend repeats a message for 2 s.
const MAX_BACKEND_ID_COUNT = 4096;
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

interface UnsentData {
  message: OutgoingData;
  /** Of a lossy message. */
  expiryMs?: number;
}

interface PendingData {
  message: OutgoingData;
  members: Pick<OutgoingData, "last_member_id" | "expected">;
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
  private unsent: UnsentData[] = [];
  // Absent with a gateway of release 0.6.0.
  private lastMemberId?: number;
  private identities: string[] = [];
  private readonly backendIds = new Set<string>();
  // By the sender's member id.
  private readonly confirmations = new Map<number, DataConfirmation>();
  private readonly unconfirmedSenders = new Set<number>();
  private timer?: number;
  // When the batches so far would have been sent without bursts.
  private budgetTimeMs = 0;

  /** `sendMessage` returns false without an active connection, and while that is congested. */
  constructor(private readonly sendMessage: (message: BrowserMessage) => boolean) {}

  setMembers(identities: string[], lastMemberId?: number): void {
    this.identities = identities;
    this.lastMemberId = lastMemberId;
  }

  addMessage(payload: Uint8Array, options: DataOptions): Promise<DataReceipt> {
    checkOptions(payload, options);
    const { topic = "", recipients = [], reliable = true } = options;
    const message = { id: 0, topic, recipients, payload: btoa(String.fromCharCode(...payload)) };
    const size = Math.max(payload.length, MIN_PENDING_BYTES);
    if (reliable && this.pendingBytes + size > MAX_PENDING_BYTES)
      throw new ListcastError("queue_full", `${this.pendingBytes} bytes await their results`);
    if (reliable) this.unsent.push({ message });
    else if (this.unsent.length < MAX_BATCH_COUNT)
      this.unsent.push({ message, expiryMs: performance.now() + MAX_LOSSY_DELAY_MS });
    const members = { last_member_id: this.lastMemberId, expected: recipients.length ? [] : this.identities };
    const receipt = new Promise<DataReceipt>((resolve, reject) => {
      if (!reliable) return resolve({ unconfirmed: [] });
      message.id = ++this.lastId;
      this.pendingBytes += size;
      this.pending.set(message.id, { message, members, size, resolve, reject });
    });
    this.sendBatch();
    return receipt;
  }

  /** Repeats the messages without a result at a new gateway. Their receivers drop repetitions. */
  restartConnection(): void {
    this.unsent = [...this.pending.values()].map(({ message, members }) => ({
      message: Object.assign(message, members),
    }));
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
  acceptMessage(message: IncomingData): ReceivedData | undefined {
    const { member_id, identity, id, topic, payload, backend_id } = message;
    // A new member's message can overtake the roster, and the application may answer it.
    this.lastMemberId &&= Math.max(this.lastMemberId, member_id);
    const previous = this.confirmations.get(member_id);
    const previousId = previous?.id ?? 0;
    if (id !== 0) {
      // The next gateway's record may precede the gap.
      const missing_id = Math.max(message.missing_id ?? 0, previous?.missing_id ?? 0) || undefined;
      this.confirmations.set(member_id, { member_id, id: Math.max(id, previousId), missing_id });
      this.unconfirmedSenders.add(member_id);
      this.sendBatch();
      if (id <= previousId || (backend_id && !this.addBackendId(backend_id))) return undefined;
    }
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    return { payload: bytes, topic, identity, reliable: id !== 0 || member_id === 0 };
  }

  /** Sends a last batch, and rejects the messages without a result. */
  failMessages(reason: ListcastError): void {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.sendBatch();
    this.unconfirmedSenders.clear();
    this.pending.forEach((entry) => entry.reject(reason));
    this.pending.clear();
    this.pendingBytes = 0;
    this.unsent = [];
  }

  /** Returns whether `id` is new. */
  private addBackendId(id: string): boolean {
    if (this.backendIds.has(id)) return false;
    const [oldestId = id] = this.backendIds;
    if (this.backendIds.size === MAX_BACKEND_ID_COUNT) this.backendIds.delete(oldestId);
    this.backendIds.add(id);
    return true;
  }

  private sendBatch(): void {
    if (this.timer !== undefined) return;
    const nowMs = performance.now();
    this.unsent = this.unsent.filter(({ expiryMs = Infinity }) => nowMs < expiryMs);
    if (this.unsent.length + this.unconfirmedSenders.size === 0) return;
    const messages: OutgoingData[] = [];
    let length = 0;
    for (const { message } of this.unsent.slice(0, MAX_BATCH_COUNT)) {
      const messageLength = new Blob([JSON.stringify(message)]).size;
      if (length + messageLength > MAX_BATCH_LENGTH && messages.length > 0) break;
      length += messageLength;
      messages.push(message);
    }
    const confirmations = [...this.unconfirmedSenders].flatMap((id) => this.confirmations.get(id) ?? []);
    if (this.sendMessage({ type: "data", messages, confirmations })) {
      for (const { message } of this.unsent.splice(0, messages.length)) message.repeated = true;
      this.unconfirmedSenders.clear();
      const unitCount = Math.max(1, length / MESSAGE_UNIT_LENGTH);
      this.budgetTimeMs = Math.max(this.budgetTimeMs, nowMs) + unitCount * MIN_SEND_INTERVAL_MS;
    }
    this.timer = setTimeout(
      () => {
        this.timer = undefined;
        this.sendBatch();
      },
      Math.max(MIN_SEND_INTERVAL_MS, this.budgetTimeMs - MAX_BURST_MS - nowMs),
    );
  }
}
