// Polling. All data reaches the page through useQuery, and is marked as soon as it is not current.
import { Notice } from "./elements.js";
import { Time } from "./time.js";

const REFRESH_INTERVAL_MS = 2000;
// An answer is out of date once its successor is this late, whether or not a request has failed.
const MAX_DELAY_MS = 5000;
const REQUEST_TIMEOUT_MS = 15000;

export const SessionContext = React.createContext<{
  token: string;
  signOut: (reason: string) => void;
}>({ token: "", signOut: () => undefined });

type QueryParameters = Record<string, string | number | undefined>;

// `status` is 0 without a response.
interface Failure {
  status: number;
  message: string;
}

export interface Query<Data> {
  data?: Data;
  // When the request for `data` began, in Unix milliseconds.
  requestTime?: number;
  // Set while `data` is missing or out of date, except during the first request.
  failure?: Failure;
}

function encodeParameters(parameters: QueryParameters): string {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return new URLSearchParams(entries.map(([name, value]) => [name, String(value)])).toString();
}

async function fetchQuery<Data>(url: string, token: string, request: AbortController): Promise<Query<Data>> {
  const requestTime = Date.now();
  const timer = setTimeout(() => request.abort(), REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(url, {
      headers: { Authorization: `Bearer ${token}` },
      signal: request.signal,
    });
    const body = (await response.json()) as Data & { error: string };
    return response.ok
      ? { data: body, requestTime, failure: undefined }
      : { failure: { status: response.status, message: body.error } };
  } catch {
    return { failure: { status: 0, message: "the monitor does not answer" } };
  } finally {
    clearTimeout(timer);
  }
}

// Renders again every second, and when a hidden tab, whose timers are throttled, is shown.
function useClock(): number {
  const [, update] = React.useReducer((count: number) => count + 1, 0);
  React.useEffect(() => {
    const timer = setInterval(update, 1000);
    document.addEventListener("visibilitychange", update);
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", update);
    };
  }, []);
  return Date.now();
}

export function useQuery<Data>(
  path: string,
  parameters: QueryParameters = {},
  intervalMs = REFRESH_INTERVAL_MS,
): Query<Data> {
  const url = `v1/${path}?${encodeParameters(parameters)}`;
  const { token, signOut } = React.useContext(SessionContext);
  const [state, setState] = React.useState<Query<Data> & { url?: string }>({});
  const startTime = React.useMemo(() => Date.now(), [url]);
  React.useEffect(() => {
    let isActive = true;
    let timer: number | undefined;
    let request: AbortController;
    const poll = async () => {
      request = new AbortController();
      const result = await fetchQuery<Data>(url, token, request);
      if (!isActive) return;
      if (result.failure?.status === 401) return signOut("The monitor refused this token.");
      setState((previous) => ({ ...(previous.url === url ? previous : {}), ...result, url }));
      timer = setTimeout(() => void poll(), result.failure ? REFRESH_INTERVAL_MS : intervalMs);
    };
    void poll();
    return () => {
      isActive = false;
      request.abort();
      clearTimeout(timer);
    };
  }, [url, token, signOut, intervalMs]);

  const query = state.url === url ? state : {};
  // The absolute value covers a clock that was set back.
  const maxAge = MAX_DELAY_MS + (query.requestTime ? intervalMs : REFRESH_INTERVAL_MS);
  const isOverdue = Math.abs(useClock() - (query.requestTime ?? startTime)) > maxAge;
  if (query.failure || !isOverdue) return query;
  return { ...query, failure: { status: 0, message: "the monitor does not answer in time" } };
}

// Shows the data of `query`. Data that is out of date loses its colors and gets a notice.
export function QueryResult<Data>({ query, children }: {
  query: Query<Data>;
  children: (data: Data) => React.ReactNode;
}) {
  const { data, requestTime = 0, failure } = query;
  // The request names something that is invalid or does not exist, so earlier data is void.
  if (failure?.status === 400 || failure?.status === 404) {
    return <p className="muted refusal">{failure.message}</p>;
  }
  if (data === undefined) {
    return failure ? <Notice>No data: {failure.message}.</Notice> : <p className="muted">Loading…</p>;
  }
  return (
    <>
      {failure && (
        <Notice>
          Out of date: {failure.message}. This was the state at <Time seconds={requestTime / 1000} />.
        </Notice>
      )}
      <div className={failure ? "result stale" : "result"}>{children(data)}</div>
    </>
  );
}

// Returns one query that is current only while both are.
export function combineQueries<First, Second>(
  first: Query<First>,
  second: Query<Second>,
): Query<[First, Second]> {
  return {
    data: first.data && second.data ? [first.data, second.data] : undefined,
    requestTime: Math.min(first.requestTime ?? 0, second.requestTime ?? 0),
    failure: first.failure ?? second.failure,
  };
}
