import type { GatewayConnection } from "./gateway_connection.js";
import type { BrowserMessage } from "./protocol.js";

// Each exceeds a round trip: the wait for `handover_ready`, and the new gateway's 2 s after `resume`.
const ANSWER_TIMEOUT_MS = 1000;
const PREDECESSOR_LIFETIME_MS = 2500;

/**
 * A handover, which loses no packet, passes through `requested`, `resuming` and `overlapping`. Any
 * other move replaces the active connection in one step, and ends in `settled`.
 */
type MoveState =
  | { name: "disconnected" }
  | { name: "settled"; active: GatewayConnection }
  // The active gateway has been sent `hand_over`.
  | { name: "requested"; active: GatewayConnection; deadlineMs: number }
  // The active gateway has been sent `resume`. Until it answers, the predecessor is the member.
  | { name: "resuming"; active: GatewayConnection; predecessor: GatewayConnection; deadlineMs: number }
  // The predecessor receives each track until the active gateway starts it.
  | { name: "overlapping"; active: GatewayConnection; predecessor: GatewayConnection; deadlineMs: number };

function listConnections(state: MoveState): GatewayConnection[] {
  if (state.name === "disconnected") return [];
  return "predecessor" in state ? [state.active, state.predecessor] : [state.active];
}

/** Owns the active connection and its predecessor, and decides which of them sends the media. */
export class MoveStateMachine {
  private state: MoveState = { name: "disconnected" };

  get active(): GatewayConnection | undefined {
    return listConnections(this.state)[0];
  }

  get predecessor(): GatewayConnection | undefined {
    return listConnections(this.state)[1];
  }

  /** The one connection whose senders have the tracks, and whose messages the room gets. */
  get memberConnection(): GatewayConnection | undefined {
    return this.state.name === "resuming" ? this.state.predecessor : this.active;
  }

  /** Closes the present connections, and sends `request`, a join or a resumption, on `active`. */
  activateConnection(active: GatewayConnection, request: BrowserMessage): void {
    this.enterState({ name: "settled", active });
    active.activate(request);
  }

  closeConnections(): void {
    this.enterState({ name: "disconnected" });
  }

  /** Call it in each tick of a planned move. Returns false if that must do without a handover. */
  requestHandover(nowMs: number, standby: GatewayConnection): boolean {
    const { state } = this;
    if (state.name === "requested") return nowMs < state.deadlineMs;
    if (state.name !== "settled" || !standby.isNegotiated()) return true;
    this.enterState({ ...state, name: "requested", deadlineMs: nowMs + ANSWER_TIMEOUT_MS });
    return state.active.sendMessage({ type: "hand_over" });
  }

  handleRefusal(): void {
    if (this.state.name === "requested") this.enterState({ ...this.state, deadlineMs: -Infinity });
  }

  /** Call it at `handover_ready`. Returns whether a request was pending. */
  completeRequest(): boolean {
    const { state } = this;
    if (state.name === "requested") this.enterState({ name: "settled", active: state.active });
    return state.name === "requested";
  }

  /** Makes the active connection the predecessor of `standby`, and sends `request` on that. */
  startResumption(nowMs: number, standby: GatewayConnection, request: BrowserMessage): void {
    const predecessor = this.active;
    if (!predecessor) throw new Error("startResumption needs an active connection");
    const deadlineMs = nowMs + PREDECESSOR_LIFETIME_MS;
    this.enterState({ name: "resuming", active: standby, predecessor, deadlineMs });
    standby.activate(request);
  }

  /**
   * The active gateway has refused `resume`, so the predecessor is still the member. Returns false
   * if there is none.
   */
  revertResumption(): boolean {
    const { state } = this;
    if (state.name === "resuming") this.enterState({ name: "settled", active: state.predecessor });
    return state.name === "resuming";
  }

  handleJoin(): void {
    if (this.state.name === "resuming") this.enterState({ ...this.state, name: "overlapping" });
  }

  handleTick(nowMs: number): void {
    if ("predecessor" in this.state && nowMs >= this.state.deadlineMs) this.closePredecessor();
  }

  closePredecessor(): void {
    const { state } = this;
    if ("predecessor" in state) this.enterState({ name: "settled", active: state.active });
  }

  /** Every transition passes here, so no connection outlasts its role, and exactly one sends. */
  private enterState(state: MoveState): void {
    const connections = listConnections(state);
    for (const connection of listConnections(this.state)) {
      if (!connections.includes(connection)) connection.close();
    }
    this.state = state;
    for (const connection of connections) connection.setSending(connection === this.memberConnection);
  }
}
