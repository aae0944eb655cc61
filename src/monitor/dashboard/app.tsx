// Sign-in, the header, and the choice of view.
import type { Health } from "./api.js";
import { CallView } from "./call.js";
import { CallList } from "./call_list.js";
import { CapacityView } from "./capacity.js";
import { readSubmittedText } from "./elements.js";
import { ErrorBoundary } from "./error_boundary.js";
import { HistoryPanel, VerdictPanel } from "./events.js";
import { GatewayView } from "./gateway.js";
import { HealthBanner, NodePanels } from "./health.js";
import { Overview } from "./overview.js";
import { type Query, SessionContext, useQuery } from "./query.js";
import { LinkPanel, RelayView } from "./relay.js";
import { Link, openRoute, type Route, useRoute } from "./route.js";
import { LOCAL_ZONE, ZoneContext } from "./time.js";

const TABS: [view: string | undefined, label: string][] = [
  [undefined, "Overview"], ["nodes", "Directory and gateways"], ["capacity", "Capacity"],
  ["verdicts", "Verdicts"], ["calls", "Calls"], ["history", "History"],
];

function selectView(route: Route, healthQuery: Query<Health>): [heading: string, content: React.ReactElement] {
  const { name = "", from, to } = route;
  switch (route.view) {
    case "nodes": return ["", <NodePanels query={healthQuery} />];
    case "capacity": return ["", <CapacityView />];
    case "verdicts": return ["", <VerdictPanel />];
    case "calls": return ["", <CallList />];
    case "history": return ["", <HistoryPanel />];
    case "call": return [`Call ${name}`, <CallView name={name} />];
    case "relay": return [`Relay ${name}`, <RelayView name={name} />];
    case "gateway": return [`Gateway ${name}`, <GatewayView name={name} />];
    case "links": return [`Links from ${from} to ${to}`, <LinkPanel selection={{ from_site: from, to_site: to }} />];
    default: return ["", <Overview healthQuery={healthQuery} />];
  }
}

function Dashboard() {
  const { signOut } = React.useContext(SessionContext);
  const [zone, setZone] = React.useState(localStorage.getItem("zone") === "UTC" ? "UTC" : LOCAL_ZONE);
  const route = useRoute();
  const healthQuery = useQuery<Health>("health");
  const [heading, content] = selectView(route, healthQuery);
  // A link that opens another view disappears, and would take the keyboard focus with it.
  const main = React.useRef<HTMLElement>(null);
  React.useEffect(() => {
    if (document.activeElement === document.body) main.current?.focus({ preventScroll: true });
  }, [location.hash]);
  // The form of the time range can be far down the page.
  React.useEffect(() => {
    scrollTo(0, 0);
  }, [JSON.stringify({ ...route, since: undefined, until: undefined })]);
  const changeZone = ({ target }: React.ChangeEvent<HTMLSelectElement>) => {
    localStorage.setItem("zone", target.value);
    setZone(target.value);
  };
  return (
    <ZoneContext.Provider value={zone}>
      <header>
        <span className="brand">Listcast <small>{healthQuery.data?.cluster}</small></span>
        <nav aria-label="Views">
          {TABS.map(([view, label]) => (
            <Link key={label} to={{ view }} aria-current={view === route.view ? "page" : undefined}>{label}</Link>
          ))}
        </nav>
        <form role="search" onSubmit={(event) => openRoute({ view: "call", name: readSubmittedText(event).trim() })}>
          <input id="call-name" placeholder="Call name, or a part" aria-label="Call name, or a part of it" required />
          <button>Find</button>
        </form>
        <select id="zone" aria-label="Time zone" value={zone} onChange={changeZone}>
          {[...new Set([LOCAL_ZONE, "UTC"])].map((name) => <option key={name}>{name}</option>)}
        </select>
        <button id="sign-out" className="secondary" onClick={() => signOut("")}>Sign out</button>
      </header>
      <main ref={main} tabIndex={-1}>
        {content.type !== Overview && <HealthBanner query={healthQuery} />}
        {heading && <h1>{heading}</h1>}
        <ErrorBoundary route={location.hash}>{content}</ErrorBoundary>
      </main>
    </ZoneContext.Provider>
  );
}

function SignInForm({ error, signIn }: { error: string; signIn: (token: string) => void }) {
  React.useEffect(() => {
    document.title = "Sign in · Listcast";
  }, []);
  return (
    <form id="login-form" className="panel" onSubmit={(event) => signIn(readSubmittedText(event).trim())}>
      <h1>Sign in to Listcast</h1>
      <p>
        Paste the output of <code>listcast token admin</code>. It is the <code>secret</code> under{" "}
        <code>[[admin]]</code> in the cluster’s <code>keys.toml</code>, and stays in this tab until you sign out.
      </p>
      <div className="controls">
        <input id="token" type="password" aria-label="Admin token" autoComplete="off" autoFocus required
               pattern="[ -~]+" title="The admin token, in printable ASCII" />
        <button>Sign in</button>
      </div>
      <p id="login-error" className="error" role="alert">{error}</p>
    </form>
  );
}

function App() {
  const [token, setToken] = React.useState(sessionStorage.getItem("token") ?? "");
  const [error, setError] = React.useState("");
  const signOut = React.useCallback((reason: string) => {
    sessionStorage.removeItem("token");
    setToken("");
    setError(reason);
  }, []);
  const signIn = (text: string) => {
    sessionStorage.setItem("token", text);
    setToken(text);
  };
  if (!token) return <SignInForm error={error} signIn={signIn} />;
  return <SessionContext.Provider value={{ token, signOut }}><Dashboard /></SessionContext.Provider>;
}

// The type declarations have createRoot only in a module that the browser build lacks.
const { createRoot } = ReactDOM as unknown as {
  createRoot: (container: Element | null) => { render: (node: React.ReactNode) => void };
};
createRoot(document.querySelector("#root")).render(<App />);
