import { LIMITS } from "./protocol.js";
import type { IncomingMessage, OutgoingMessage, Receipt } from "./protocol.js";

export interface TextReceipt {
  /** The identities that left before they confirmed the text, or that cannot receive any. */
  undelivered: string[];
}

interface PendingText extends TextReceipt {
  sequence: number;
  text: string;
  /** The identities that have yet to confirm it, by member id. */
  recipients: Map<number, string>;
  resolve(receipt: TextReceipt): void;
}

/** Keeps each text until all of its recipients' browsers have confirmed it, and drops repeated ones. */
export class Chat {
  private pendingTexts: PendingText[] = [];
  private lastSequence = 0;
  // By the sender's member id.
  private readonly receivedSequences = new Map<number, number>();

  addText(text: string, members: { memberId: number; identity: string }[]): Promise<TextReceipt> {
    return new Promise((resolve) => {
      const recipients = new Map<number, string>();
      const undelivered: string[] = [];
      for (const { memberId, identity } of members) {
        const backlog = this.pendingTexts.filter((pending) => pending.recipients.has(memberId));
        if (backlog.length < LIMITS.pendingMessages) recipients.set(memberId, identity);
        else undelivered.push(identity);
      }
      this.pendingTexts.push({
        sequence: ++this.lastSequence,
        text,
        recipients,
        undelivered,
        resolve,
      });
      this.resolveTexts();
    });
  }

  /** Returns the unconfirmed texts after `sequence` that fit one state message. */
  listMessages(sequence: number): OutgoingMessage[] {
    return this.pendingTexts
      .filter((pending) => pending.sequence > sequence)
      .slice(0, LIMITS.messagesPerState)
      .map(({ sequence, text, recipients }) => ({
        sequence,
        text,
        recipients: [...recipients.keys()],
      }));
  }

  applyReceipt({ member_id, sequence }: Receipt): void {
    for (const pending of this.pendingTexts) {
      const identity = pending.recipients.get(member_id);
      if (identity === undefined || (sequence !== null && sequence < pending.sequence)) continue;
      pending.recipients.delete(member_id);
      if (sequence === null) pending.undelivered.push(identity);
    }
    this.resolveTexts();
  }

  /** Returns whether `message` is new. */
  acceptMessage({ member_id, sequence }: IncomingMessage): boolean {
    if (sequence <= this.getReceivedSequence(member_id)) return false;
    this.receivedSequences.set(member_id, sequence);
    return true;
  }

  getReceivedSequence(memberId: number): number {
    return this.receivedSequences.get(memberId) ?? 0;
  }

  private resolveTexts(): void {
    for (const pending of this.pendingTexts) {
      if (pending.recipients.size === 0) pending.resolve({ undelivered: pending.undelivered });
    }
    this.pendingTexts = this.pendingTexts.filter(({ recipients }) => recipients.size > 0);
  }
}
