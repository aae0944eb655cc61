// One person or shared screen.
import { createElement } from "./elements.js";
import type { Box } from "./layout.js";

export interface TileState {
  name: string;
  /** They follow the name, and stay visible however long that is. */
  labels?: ("you" | "muted" | "hidden")[];
  /** Covers a picture that is not live. */
  warning?: string;
}

function getInitials(name: string): string {
  const letters = name.split(/\s+/).flatMap((word) => /[\p{L}\p{N}]/u.exec(word) ?? []);
  return letters.slice(0, 2).join("").toLocaleUpperCase();
}

function selectHue(name: string): number {
  return [...name].reduce((hue, letter) => (31 * hue + (letter.codePointAt(0) ?? 0)) % 360, 0);
}

export class Tile {
  private readonly avatar = createElement("span");
  private readonly caption = createElement("span");
  private readonly warning = createElement("span");
  private readonly pinButton = createElement("button");
  private readonly fullscreenButton = createElement("button");
  readonly element = createElement(
    "div",
    this.avatar,
    this.caption,
    this.warning,
    this.pinButton,
    this.fullscreenButton,
  );

  constructor(className: string, togglePin: (tile: Tile) => void) {
    this.avatar.className = "avatar";
    this.avatar.setAttribute("aria-hidden", "true");
    this.caption.className = "caption";
    this.warning.className = "warning";
    this.pinButton.className = "pin";
    this.pinButton.onclick = () => togglePin(this);
    this.fullscreenButton.className = "fullscreen";
    this.fullscreenButton.title = "Full screen";
    this.fullscreenButton.hidden = !document.fullscreenEnabled;
    this.fullscreenButton.onclick = () =>
      document.fullscreenElement ? document.exitFullscreen() : this.element.requestFullscreen();
    this.element.className = `tile ${className}`;
    this.element.setAttribute("role", "listitem");
  }

  showState({ name, labels = [], warning = "" }: TileState): void {
    const labelElements = labels.map((label) =>
      Object.assign(createElement("span", ` (${label})`), { className: label }),
    );
    this.caption.replaceChildren(createElement("bdi", name), ...labelElements);
    this.avatar.dataset.initials = getInitials(name);
    this.avatar.style.setProperty("--hue", String(selectHue(name)));
    this.pinButton.title = `Enlarge ${name}`;
    this.warning.textContent = warning;
  }

  place({ x, y, width, height }: Box, isEnlarged: boolean): void {
    for (const [name, value] of Object.entries({ x, y, width, height }))
      this.element.style.setProperty(`--${name}`, `${value}px`);
    this.element.classList.toggle("enlarged", isEnlarged);
    this.pinButton.setAttribute("aria-pressed", String(isEnlarged));
  }
}
