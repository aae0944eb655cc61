// The second tap of a double tap on Leave or Join would hit a control of the view that has appeared.

const MAX_INTERVAL_MS = 750;
const MAX_DISTANCE_PX = 50;

/** Ignores a repeated tap or click if the result of `getView` has changed since the first. */
export function ignoreRepeatedTaps(getView: () => unknown): void {
  let previous: { tap: MouseEvent; view: unknown } | undefined;
  const handleTap = (tap: MouseEvent): void => {
    // The keyboard and scripts cause clicks without a count.
    if (tap.detail === 0) return;
    let view = getView();
    if (
      previous &&
      previous.view !== view &&
      tap.timeStamp - previous.tap.timeStamp < MAX_INTERVAL_MS &&
      Math.hypot(tap.x - previous.tap.x, tap.y - previous.tap.y) < MAX_DISTANCE_PX
    ) {
      tap.preventDefault();
      tap.stopPropagation();
      view = previous.view;
    }
    previous = { tap, view };
  };
  // A selector opens at mousedown.
  addEventListener("mousedown", handleTap, { capture: true });
  addEventListener("click", handleTap, { capture: true });
}
