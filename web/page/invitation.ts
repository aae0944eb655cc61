// Who joins which call, and through which gateways.
import { interleaveSites } from "../client/gateway_list.js";
import { ListcastError } from "../client/index.js";
import type { Gateway } from "../client/protocol.js";
import { getElement } from "./elements.js";
import { readSetting, saveSetting } from "./settings.js";

// On a local cluster, it keeps two people with one name from replacing each other.
const IDENTITY_SUFFIX = /#[0-9a-f]{6}$/;
// They would reverse the order of a name's letters, or of the text after it.
const DIRECTION_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;

const MAX_NAME_BYTES = 128;
// Only a local cluster issues tokens, so a gateway that takes longer has stopped.
const TOKEN_TIMEOUT_MS = 2000;

const ownUrl = new URL(".", location.href).href;
const callInput = getElement<HTMLInputElement>("call");
const nameInput = getElement<HTMLInputElement>("identity");
const tokenInput = getElement<HTMLInputElement>("token");
let issuesTokens = false;
let gateways: Gateway[] = [];

export function getDisplayName(identity: string): string {
  return (issuesTokens ? identity.replace(IDENTITY_SUFFIX, "") : identity)
    .replace(DIRECTION_CONTROLS, "")
    .replace(/[\p{Cc}\u2028\u2029]+/gu, " ")
    .trim();
}

/** The page's own gateway comes first. A secure page cannot use the others without TLS. */
export function listGatewayUrls(): string[] {
  // Each gateway of a silent site costs a timeout.
  const urls = interleaveSites(gateways);
  return [ownUrl, ...urls.filter((url) => location.protocol === "http:" || url.startsWith("https:"))];
}

/** The link leads to the named gateway, because the page's own may have failed. */
export function createInvitationLink(gatewayName: string): string {
  const url = gateways.find(({ name }) => name === gatewayName)?.url;
  return url ? `${url}/${location.hash}` : location.href;
}

async function fetchJson<Body>(url: string, options?: RequestInit): Promise<Body> {
  const response = await fetch(url, options).catch((error: unknown) => {
    throw new ListcastError("unreachable", String(error));
  });
  if (response.ok) return (await response.json()) as Body;
  throw new ListcastError(
    response.status === 400 ? "invalid_name" : "unreachable",
    await response.text(),
  );
}

/** Asks the gateways in turn. */
async function fetchToken(call: string, identity: string): Promise<string> {
  let lastError: unknown;
  for (const url of new Set(listGatewayUrls().map((text) => text.replace(/\/$/, "")))) {
    const request = new AbortController();
    setTimeout(() => request.abort(), TOKEN_TIMEOUT_MS);
    // Without a content type, another origin needs no preflight request.
    const body = JSON.stringify({ call, identity });
    try {
      const options = { method: "POST", body, signal: request.signal };
      return (await fetchJson<{ token: string }>(`${url}/v1/tokens`, options)).token;
    } catch (error) {
      if (error instanceof ListcastError && error.code === "invalid_name") throw error;
      lastError = error;
    }
  }
  throw lastError;
}

/** Of Listcast's tokens and of LiveKit's. */
interface Claims {
  call?: unknown;
  sub?: unknown;
  name?: unknown;
  profile?: { name?: unknown } | null;
  video?: { room?: unknown } | null;
}

/** Only the directory verifies the claims. */
function readClaims(token: string): Claims {
  try {
    const text = atob((token.split(".")[1] ?? "").replace(/-/g, "+").replace(/_/g, "/"));
    const bytes = Uint8Array.from(text, (character) => character.charCodeAt(0));
    return { ...(JSON.parse(new TextDecoder().decode(bytes)) as object) };
  } catch {
    return {};
  }
}

function showClaims(): void {
  const claims = readClaims(tokenInput.value.trim());
  const call = claims.call ?? claims.video?.room;
  const name = claims.profile?.name || claims.name || claims.sub;
  const isKnown = typeof call === "string" && typeof name === "string";
  getElement("call-name").textContent = isKnown ? getDisplayName(call) : "a call";
  getElement("own-name").textContent = isKnown ? getDisplayName(name) : "";
  getElement("own-name-line").hidden = !isKnown;
}

export async function obtainToken(): Promise<string> {
  if (!tokenInput.disabled) return tokenInput.value.trim();
  const name = nameInput.value.trim();
  if (!name) throw new ListcastError("invalid_name", "the name is empty");
  const suffix = Math.floor(Math.random() * 2 ** 24)
    .toString(16)
    .padStart(6, "0");
  const call = callInput.value.trim();
  const token = await fetchToken(call, `${name}#${suffix}`);
  saveSetting("browser", "name", name);
  // A new history entry would make Back change the invitation without leaving the page.
  history.replaceState(null, "", `#${new URLSearchParams({ call }).toString()}`);
  return token;
}

/** The limit is in bytes, so `maxlength` cannot express it for every script. */
function limitNameSize(input: HTMLInputElement, maxBytes: number): void {
  input.oninput = () => {
    const name = input.value.trim();
    const { read = 0 } = new TextEncoder().encodeInto(name, new Uint8Array(maxBytes));
    const isTooLong = read < name.length;
    input.setCustomValidity(isTooLong ? `Only the first ${read} characters of this name fit.` : "");
    if (isTooLong) input.reportValidity();
  };
}

/** Asks for a name on a local cluster, and for a token elsewhere unless the link has one. */
export async function readInvitation(): Promise<void> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  // An earlier attempt may have failed, and the user may have typed since.
  callInput.value = parameters.get("call") ?? (callInput.value || "demo");
  tokenInput.value = parameters.get("token") ?? tokenInput.value;
  nameInput.value ||= readSetting("browser", "name");
  const service = await fetchJson<{ issues_tokens: boolean; gateways: Gateway[] }>(
    "v1/gateways",
  );
  issuesTokens = service.issues_tokens;
  gateways = service.gateways;
  const needsName = issuesTokens && !tokenInput.value;
  for (const field of document.querySelectorAll(needsName ? "[data-token]" : "[data-local]")) {
    field.setAttribute("hidden", "");
    field.querySelector("input")?.setAttribute("disabled", "");
  }
  if (tokenInput.value) tokenInput.parentElement?.setAttribute("hidden", "");
  tokenInput.oninput = showClaims;
  limitNameSize(callInput, MAX_NAME_BYTES);
  limitNameSize(nameInput, MAX_NAME_BYTES - "#000000".length);
  showClaims();
}
