const POLL_INTERVAL_MS = 20;
// A video whose last frame is older may be static. Its elements then need the new receiver's only
// frame, which a probe would consume.
const MAX_FRAME_AGE_MS = 500;
// The longest silence within a jitter buffer's remaining audio.
const MAX_AUDIO_GAP_MS = 100;

/** Returns the time since the receiver last played a packet, or Infinity. */
function getSilenceMs(receiver: RTCRtpReceiver): number {
  const timestamps = receiver.getSynchronizationSources().map(({ timestamp }) => timestamp);
  return performance.timeOrigin + performance.now() - Math.max(...timestamps);
}

// Safari has neither member.
type RoutedElement = HTMLMediaElement & { sinkId?: string; setSinkId?(id: string): Promise<void> };

/** Plays `track` as `model` would. */
function createElement(track: MediaStreamTrack, model: RoutedElement): HTMLMediaElement {
  const element = document.createElement(track.kind) as RoutedElement;
  element.muted = model.muted;
  element.volume = model.volume;
  element.setAttribute("playsinline", "");
  element.srcObject = new MediaStream([track]);
  const selection = Promise.resolve(model.sinkId ? element.setSinkId?.(model.sinkId) : undefined);
  // Without it, the track only misses the moments of the overlap.
  selection.then(() => element.play()).catch(() => undefined);
  return element;
}

/**
 * While a handover moves a track between two receivers, its elements keep the old one, and hidden
 * ones play the new. Each packet reaches only one of the two.
 */
export class ReceiverOverlap {
  readonly oldTrack: MediaStreamTrack;
  private readonly hiddenElements: HTMLMediaElement[];
  private readonly timer: number;

  /** Returns nothing if the elements should switch at once. Otherwise calls `handleEnd` once. */
  static start(
    oldReceiver: RTCRtpReceiver,
    newReceiver: RTCRtpReceiver,
    elements: HTMLMediaElement[],
    handleEnd: () => void,
  ): ReceiverOverlap | undefined {
    const playingElements = elements.filter(({ paused }) => !paused);
    if (playingElements.length === 0 || oldReceiver.track.readyState === "ended") return undefined;
    if (oldReceiver.track.kind === "video" && getSilenceMs(oldReceiver) > MAX_FRAME_AGE_MS) return undefined;
    return new ReceiverOverlap(oldReceiver, newReceiver, playingElements, handleEnd);
  }

  private constructor(
    oldReceiver: RTCRtpReceiver,
    newReceiver: RTCRtpReceiver,
    elements: HTMLMediaElement[],
    handleEnd: () => void,
  ) {
    this.hiddenElements = elements.map((element) => createElement(newReceiver.track, element));
    this.oldTrack = oldReceiver.track;
    const hasMoved = (): boolean =>
      this.oldTrack.kind === "video"
        ? this.hiddenElements.some((element) => element.readyState >= element.HAVE_CURRENT_DATA)
        : getSilenceMs(newReceiver) < Infinity && getSilenceMs(oldReceiver) > MAX_AUDIO_GAP_MS;
    this.timer = setInterval(() => {
      if (this.oldTrack.readyState === "ended" || hasMoved()) handleEnd();
    }, POLL_INTERVAL_MS);
  }

  close(): void {
    clearInterval(this.timer);
    for (const element of this.hiddenElements) element.srcObject = null;
  }
}
