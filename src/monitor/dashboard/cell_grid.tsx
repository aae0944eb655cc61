// A grid of colored links. It is one tab stop, and the arrow keys move within it.
import { Link, type Route } from "./route.js";

const STEPS: Record<string, [rowStep: number, columnStep: number]> = {
  ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1],
};
// States differ by more than their color.
const SYMBOLS: Record<string, string> = {
  unreachable: "×", down: "×", loss: "!", slow: "~", avoided: "~", draining: "↓", unknown: "?",
};

export interface CellProperties {
  route: Route;
  state: string;
  // From 0 to 1.
  load: number;
  label: string;
  isTabStop: boolean;
  count?: number;
}

export function Cell({ route, state, load, label, isTabStop, count }: CellProperties) {
  const style = { "--load": `${Math.round(15 + 85 * Math.sqrt(load))}%` } as React.CSSProperties;
  return (
    <Link to={route} className={`cell ${state}`} style={style} title={label} aria-label={label}
          tabIndex={isTabStop ? 0 : -1}>
      {count}{SYMBOLS[state]}
    </Link>
  );
}

function moveFocus(event: React.KeyboardEvent<HTMLElement>): void {
  const step = STEPS[event.key];
  if (!step || event.altKey) return;
  event.preventDefault();
  const rows = [...event.currentTarget.querySelectorAll("tbody tr")].map((row) => [...row.querySelectorAll("a")]);
  const cell = event.target as HTMLAnchorElement;
  const rowIndex = rows.findIndex((row) => row.includes(cell));
  const columnIndex = rows[rowIndex]?.indexOf(cell) ?? 0;
  const row = rows[rowIndex + step[0]];
  row?.[Math.min(columnIndex + step[1], row.length - 1)]?.focus();
}

// The caption repeats the label of the cell that has the focus or the pointer.
export function CellGrid({ className, labels, legend, children }: React.PropsWithChildren<{
  className: string;
  // By the cell's index in the document.
  labels: string[];
  legend: [state: string, label: string][];
}>) {
  const [activeIndex, setActiveIndex] = React.useState(-1);
  const selectCell = ({ currentTarget, target }: React.SyntheticEvent<HTMLElement>) => {
    const index = [...currentTarget.querySelectorAll("a")].indexOf(target as HTMLAnchorElement);
    if (index >= 0) setActiveIndex(index);
  };
  return (
    <>
      <div className="scroller" onKeyDown={moveFocus} onFocus={selectCell} onMouseOver={selectCell}>
        <table className={className}>{children}</table>
      </div>
      <p className="caption">{labels[activeIndex] ?? "Select a cell for its counts. The arrow keys move."}</p>
      <div className="legend">
        {legend.map(([state, label]) => (
          <span key={state}><i className={`cell ${state}`}>{SYMBOLS[state]}</i>{label}</span>
        ))}
      </div>
    </>
  );
}
