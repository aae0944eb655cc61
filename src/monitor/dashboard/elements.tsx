// The layout elements that all views share.
import { formatCount } from "./format.js";
import { Link, useRoute } from "./route.js";

export const PAGE_SIZE = 50;

export function readSubmittedText(event: React.FormEvent<HTMLFormElement>): string {
  event.preventDefault();
  return event.currentTarget.querySelector("input")?.value ?? "";
}

export function Notice({ children }: React.PropsWithChildren) {
  return <p className="notice">{children}</p>;
}

// Only "up", "ready" and "running" are green, so a state that this page does not know never looks healthy.
export function Badge({ state }: { state: string }) {
  return <span className={`badge ${state}`}>{state}</span>;
}

export function Panel({ title, subtitle, id, children }: React.PropsWithChildren<{
  title: React.ReactNode;
  subtitle?: string;
  id?: string;
}>) {
  return (
    <section className="panel" id={id}>
      <h2>{title} <small>{subtitle}</small></h2>
      {children}
    </section>
  );
}

export function Tile({ value, label, state, isPartial }: {
  value: string;
  label: string;
  state?: string;
  isPartial?: boolean;
}) {
  return (
    <div className="panel tile">
      <b className={state}>{value}{isPartial && <small> partial</small>}</b><span>{label}</span>
    </div>
  );
}

// A row keeps its elements, and thus focus and selection, for as long as its key stays.
export function Table({ headers, rows, emptyText }: {
  headers: string[];
  rows: { key: string; cells: React.ReactNode[] }[];
  emptyText: string;
}) {
  if (rows.length === 0) return <p className="muted">{emptyText}</p>;
  return (
    <table className="rows">
      <thead><tr>{headers.map((header) => <th key={header} scope="col">{header}</th>)}</tr></thead>
      <tbody>
        {rows.map(({ key, cells }) => (
          <tr key={key}>
            {headers.map((header, index) => <td key={header} data-label={header}>{cells[index]}</td>)}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

// Links to the neighboring pages of a list whose position is the route's `offset`.
export function OffsetPager({ rowCount }: { rowCount: number }) {
  const route = useRoute();
  const offset = useOffset();
  if (rowCount <= PAGE_SIZE && offset === 0) return null;
  const end = Math.min(offset + PAGE_SIZE, rowCount);
  const previousOffset = Math.max(0, Math.min(offset, rowCount) - PAGE_SIZE);
  return (
    <nav className="controls pager" aria-label="Pages">
      <span>{offset < end ? `${formatCount(offset + 1)} to ${formatCount(end)}` : "None"} of {formatCount(rowCount)}</span>
      {offset > 0 && <Link to={{ ...route, offset: String(previousOffset) }} rel="prev">Previous page</Link>}
      {end < rowCount && <Link to={{ ...route, offset: String(end) }} rel="next">Next page</Link>}
    </nav>
  );
}

export function useOffset(): number {
  return Math.max(0, parseInt(useRoute().offset ?? "") || 0);
}

// Links to the first and the next page of a list whose position is the route's `parameter`.
export function CursorPager({ summary, nextCursor, parameter = "cursor" }: {
  summary: string;
  nextCursor?: string;
  parameter?: string;
}) {
  const route = useRoute();
  return (
    <nav className="controls pager" aria-label="Pages">
      <span>{summary}{nextCursor ? "; more follow" : route[parameter] ? "; this is the last page" : ""}</span>
      {route[parameter] && <Link to={{ ...route, [parameter]: undefined }}>First page</Link>}
      {nextCursor && <Link to={{ ...route, [parameter]: nextCursor }} rel="next">Next page</Link>}
    </nav>
  );
}
