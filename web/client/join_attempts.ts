import type { GatewayList } from "./gateway_list.js";
import { ListcastError } from "./protocol.js";

// The gateway's silence or its own failure says nothing about a join that it was sent.
const INCONCLUSIVE_CODES = ["outcome_unknown", "unreachable", "internal_error"];
// Either tells what has become of the join, or has its cause in the page.
const CONCLUSIVE_CODES = ["removed", "replaced", "negotiation_failed"];
// If the gateways of so many sites reach no directory majority, there is none.
const MAX_SITE_COUNT_WITHOUT_DIRECTORY = 3;
// Of a join that gateways have refused for their load.
const RETRY_TIMEOUT_MS = 30_000;
// A refusal costs a full gateway a connection, so its retry time counts once per this much waiting.
const BACKOFF_INTERVAL_MS = 2000;
const MAX_BACKOFF_FACTOR = 5;

/** The failed attempts of one `connect`. Each gateway gets one, and a full one more. */
export class JoinAttempts {
  /** The failure of an attempt that may have taken effect. */
  unresolvedError?: ListcastError;
  /** Until a gateway has named those that the call prefers. */
  acceptsRedirect = true;
  /** Until a gateway has missed the short timeout, which a lossy link can cause with each. */
  mayAbandonEarly = true;
  private readonly sitesWithoutDirectory = new Set<string>();
  private retryDeadlineMs = Infinity;

  constructor(
    private readonly gateways: GatewayList,
    private readonly getTimeMs: () => number,
  ) {}

  /** Returns whether another attempt is worthwhile. With `mayRetry`, it can be at `url`. */
  addFailure(
    url: string,
    error: ListcastError,
    progress: "none" | "sent" | "saved",
    mayRetry: boolean,
  ): boolean {
    if (progress === "saved" || (progress === "sent" && INCONCLUSIVE_CODES.includes(error.code)))
      this.unresolvedError = error;
    if (["directory_unavailable", "outcome_unknown"].includes(error.code)) {
      this.sitesWithoutDirectory.add(this.gateways.getSite(url));
      this.gateways.demoteSite(url);
    }
    const nowMs = this.getTimeMs();
    if (mayRetry) this.retryDeadlineMs = Math.min(this.retryDeadlineMs, nowMs + RETRY_TIMEOUT_MS);
    else this.gateways.removeGateway(url);
    return (
      this.gateways.size > 0 &&
      nowMs < this.retryDeadlineMs &&
      this.sitesWithoutDirectory.size < MAX_SITE_COUNT_WITHOUT_DIRECTORY
    );
  }

  /** Returns how long to avoid a gateway that has asked for a retry after `delayMs`. */
  extendRetryDelay(delayMs: number): number {
    const remainingMs = this.retryDeadlineMs - this.getTimeMs();
    const factor = Math.min((RETRY_TIMEOUT_MS - remainingMs) / BACKOFF_INTERVAL_MS, MAX_BACKOFF_FACTOR);
    return Math.max(delayMs, Math.min(delayMs * factor, remainingMs));
  }

  /** Returns what `connect` throws after `lastError`. A refusal means that nothing took effect. */
  describeOutcome(lastError: ListcastError): ListcastError {
    const { unresolvedError } = this;
    if (!unresolvedError || CONCLUSIVE_CODES.includes(lastError.code)) return lastError;
    const messages = new Set([unresolvedError.message, lastError.message]);
    return new ListcastError("outcome_unknown", [...messages].join("; "));
  }
}
