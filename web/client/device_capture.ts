// Opens microphones, cameras and screens. A device that works stays open for as long as possible.

export type CaptureFunction = (constraints: MediaTrackConstraints) => Promise<MediaStream>;

/** Whether the request may succeed once the previous device is closed. */
function isConflict(error: unknown): boolean {
  const { name, constraint } = error as { name?: string; constraint?: string };
  if (name === "OverconstrainedError") return constraint !== "deviceId";
  return name === "NotReadableError" || name === "AbortError";
}

/** The tracks that one participant has opened. */
export class DeviceCapture {
  // As JSON.
  private readonly constraintsByTrack = new WeakMap<MediaStreamTrack, string>();

  ownsTrack(track: MediaStreamTrack): boolean {
    return this.constraintsByTrack.has(track);
  }

  /** For a track that came with another one. */
  adoptTrack(track: MediaStreamTrack): void {
    this.constraintsByTrack.set(track, "{}");
  }

  hasConstraints(track: MediaStreamTrack, constraints: MediaTrackConstraints): boolean {
    return this.constraintsByTrack.get(track) === JSON.stringify(constraints);
  }

  /**
   * Opens the successor of `previousTrack`, which it stops if the two cannot be open together: an
   * open device keeps its format, and a phone opens only one camera at a time. Returns nothing if
   * `isCancelled` before that.
   */
  async openSuccessor(
    captureStream: CaptureFunction,
    constraints: MediaTrackConstraints,
    previousTrack: MediaStreamTrack | undefined,
    isCancelled: () => boolean,
  ): Promise<MediaStreamTrack | undefined> {
    if (previousTrack?.readyState === "live" && this.ownsTrack(previousTrack)) {
      if (constraints.deviceId) {
        const previousId = previousTrack.getSettings().deviceId;
        try {
          const track = await this.openTrack(captureStream, constraints);
          if (track?.getSettings().deviceId !== previousId) return track;
          track?.stop();
        } catch (error) {
          if (!isConflict(error)) throw error;
        }
        if (isCancelled()) return undefined;
      }
      previousTrack.stop();
    }
    return this.openTrack(captureStream, constraints);
  }

  /** Returns a new track with the constraints of `track`, or nothing if that fails. */
  async reopenTrack(
    captureStream: CaptureFunction,
    track: MediaStreamTrack,
  ): Promise<MediaStreamTrack | undefined> {
    const text = this.constraintsByTrack.get(track);
    if (text === undefined) return undefined;
    const constraints = JSON.parse(text) as MediaTrackConstraints;
    return this.openTrack(captureStream, constraints).catch(() => undefined);
  }

  private async openTrack(
    captureStream: CaptureFunction,
    constraints: MediaTrackConstraints,
  ): Promise<MediaStreamTrack | undefined> {
    const text = JSON.stringify(constraints);
    const [track] = (await captureStream(constraints)).getTracks();
    if (track) this.constraintsByTrack.set(track, text);
    return track;
  }
}
