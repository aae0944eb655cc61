// The widest picture, in CSS pixels, that each of the lower simulcast layers is used for.
const MAX_LAYER_WIDTHS = [400, 800];
const ASPECT_RATIO = 16 / 9;
// Up to this height, half of the lowest layer's frames suffice.
const MAX_THUMBNAIL_HEIGHT = 120;
/** Ranks below all layers. */
export const THUMBNAIL_LAYER = -1;
// The size of a video element that has neither a picture nor a style.
const DEFAULT_SIZE = { width: 300, height: 150 };
// Video returns only with a keyframe, so it continues while a user scrolls past it.
const HIDE_DELAY_MS = 1000;

/** What the elements of one track need. `maxLayer` is Infinity without a limit. */
export interface VideoDemand {
  isVisible: boolean;
  maxLayer: number;
}

/** An element that takes the size of its picture, or is not in a document, gives no limit. */
function selectLayer(element: HTMLVideoElement): number {
  const { clientWidth, clientHeight, videoWidth, videoHeight } = element;
  const hasIntrinsicSize =
    clientWidth === (videoWidth || DEFAULT_SIZE.width) &&
    clientHeight === (videoHeight || DEFAULT_SIZE.height);
  if (hasIntrinsicSize || !element.isConnected) return Infinity;
  const width = Math.min(clientWidth, ASPECT_RATIO * clientHeight);
  if (clientHeight <= MAX_THUMBNAIL_HEIGHT) return THUMBNAIL_LAYER;
  const layer = MAX_LAYER_WIDTHS.findIndex((maxWidth) => width <= maxWidth);
  return layer < 0 ? Infinity : layer;
}

/** Follows the size and the visibility of the elements that play one video track. */
export class VideoDemandObserver {
  demand: VideoDemand = { isVisible: true, maxLayer: Infinity };
  // Whether each element intersects the viewport.
  private readonly intersections = new Map<HTMLVideoElement, boolean>();
  private hideTimer?: ReturnType<typeof setTimeout>;
  private readonly listeners = new AbortController();
  private readonly resizeObserver = new ResizeObserver(() => this.updateDemand());
  private readonly intersectionObserver = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries)
      this.intersections.set(target as HTMLVideoElement, isIntersecting);
    this.updateDemand();
  });

  /** A page hides a muted track, which has to be visible as soon as it is unmuted. */
  constructor(
    private readonly isMuted: () => boolean,
    private readonly handleChange: () => void,
  ) {
    const { signal } = this.listeners;
    for (const type of ["visibilitychange", "enterpictureinpicture", "leavepictureinpicture"])
      document.addEventListener(type, () => this.updateDemand(), { signal });
  }

  addElement(element: HTMLVideoElement): void {
    if (this.intersections.has(element)) return;
    this.intersections.set(element, true);
    this.resizeObserver.observe(element);
    this.intersectionObserver.observe(element);
  }

  close(): void {
    clearTimeout(this.hideTimer);
    this.listeners.abort();
    this.resizeObserver.disconnect();
    this.intersectionObserver.disconnect();
  }

  private updateDemand(): void {
    const layers = [...this.intersections].flatMap(([element, isIntersecting]) => {
      if (document.pictureInPictureElement === element || !element.isConnected) return [Infinity];
      const isVisible = isIntersecting && !document.hidden && element.clientWidth > 0;
      return isVisible ? [selectLayer(element)] : [];
    });
    if (layers.length === 0) {
      this.hideTimer ??= setTimeout(
        () => this.setDemand({ ...this.demand, isVisible: this.isMuted() }),
        HIDE_DELAY_MS,
      );
      return;
    }
    clearTimeout(this.hideTimer);
    this.hideTimer = undefined;
    this.setDemand({ isVisible: true, maxLayer: Math.max(...layers) });
  }

  private setDemand(demand: VideoDemand): void {
    const { isVisible, maxLayer } = this.demand;
    this.demand = demand;
    if (demand.isVisible !== isVisible || demand.maxLayer !== maxLayer) this.handleChange();
  }
}
