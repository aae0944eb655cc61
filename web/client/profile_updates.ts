import type { BrowserMessage, ListcastError, Profile } from "./protocol.js";

interface PendingUpdate {
  update: Partial<Profile>;
  resolve(): void;
  reject(error: ListcastError): void;
}

/** The changes of the own profile without a result. Only the first has been sent. */
export class ProfileUpdates {
  private readonly pending: PendingUpdate[] = [];

  constructor(private readonly sendMessage: (message: BrowserMessage) => void) {}

  addUpdate({ name, metadata, attributes }: Partial<Profile>): Promise<void> {
    const update = { name, metadata, attributes: { ...attributes } };
    return new Promise((resolve, reject) => {
      if (this.pending.push({ update, resolve, reject }) === 1) this.sendFirstUpdate();
    });
  }

  /** Also for a new gateway, because a repetition has the same effect. */
  sendFirstUpdate(): void {
    const [first] = this.pending;
    if (first) this.sendMessage({ type: "update_profile", ...first.update });
  }

  applyResult(error?: ListcastError): void {
    const first = this.pending.shift();
    if (error) first?.reject(error);
    else first?.resolve();
    this.sendFirstUpdate();
  }

  failUpdates(reason: ListcastError): void {
    this.pending.splice(0).forEach((entry) => entry.reject(reason));
  }
}
