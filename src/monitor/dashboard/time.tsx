// Times are shown and typed in the browser's zone or in UTC, and always name their offset.
import { openRoute, useRoute } from "./route.js";

export const LOCAL_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
export const ZoneContext = React.createContext(LOCAL_ZONE);

const PERIODS: [label: string, seconds: number][] = [
  ["15 min", 900], ["1 h", 3600], ["24 h", 86400],
];

function getOffsetMinutes(seconds: number, zone: string): number {
  return zone === "UTC" ? 0 : -new Date(seconds * 1000).getTimezoneOffset();
}

// Returns "2027-01-31T14:05:00", or "" for an invalid time.
function formatWallTime(seconds: number, zone: string): string {
  const date = new Date((seconds + 60 * getOffsetMinutes(seconds, zone)) * 1000);
  return isNaN(date.getTime()) ? "" : date.toISOString().slice(0, 19);
}

function formatOffset(minutes: number): string {
  if (minutes === 0) return "UTC";
  const hoursAndMinutes = new Date(Math.abs(minutes) * 60000).toISOString().slice(11, 16);
  return `UTC${minutes > 0 ? "+" : "-"}${hoursAndMinutes}`;
}

export function Time({ seconds }: { seconds: number }) {
  const zone = React.useContext(ZoneContext);
  const offset = formatOffset(getOffsetMinutes(seconds, zone));
  return <time>{`${formatWallTime(seconds, zone).replace("T", " ")} ${offset}`}</time>;
}

// Edits the route's `since` and `until`, which are Unix seconds, so a link means the same everywhere.
export function TimeRangeForm() {
  const zone = React.useContext(ZoneContext);
  const route = useRoute();
  const [error, setError] = React.useState("");
  const openRange = (since?: number, until?: number) => {
    const isReversed = (since ?? 0) > (until ?? Infinity);
    setError(isReversed ? "“From” is after “Until”." : "");
    if (isReversed) return;
    openRoute({ ...route, since: since?.toString(), until: until?.toString(), cursor: undefined });
  };
  const submitRange = (event: React.FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    const fields = new FormData(event.currentTarget);
    const [since, until] = ["since", "until"].map((name) => {
      const text = fields.get(name) as string;
      return text ? Math.max(0, Date.parse(zone === "UTC" ? `${text}Z` : text) / 1000) : undefined;
    });
    openRange(since, until);
  };
  const renderInput = (name: string, label: string) => {
    const value = formatWallTime(Number(route[name]), zone);
    return (
      <label>
        {label} <input key={value} type="datetime-local" step="1" name={name} defaultValue={value} />
      </label>
    );
  };
  return (
    <form className="controls" id="time-range" onSubmit={submitRange}>
      {renderInput("since", "From")}
      {renderInput("until", "Until")}
      <span className="muted">{zone}</span>
      <button>Apply</button>
      {PERIODS.map(([label, seconds]) => (
        <button key={label} type="button" className="secondary"
                onClick={() => openRange(Math.floor(Date.now() / 1000) - seconds)}>
          Last {label}
        </button>
      ))}
      <button type="button" className="secondary" onClick={() => openRange()}>All</button>
      <span className="error" role="alert">{error}</span>
    </form>
  );
}
