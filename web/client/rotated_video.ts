/** Turns the pictures of a track, for a browser that does not negotiate their orientation. */
export class RotatedVideo {
  /** Clockwise: 0, 90, 180 or 270. */
  degrees = 0;
  readonly track: MediaStreamTrack;
  private readonly player = document.createElement("video");
  private readonly canvas = document.createElement("canvas");
  // Firefox captures only a canvas that has a context.
  private readonly context = this.canvas.getContext("2d", { alpha: false });

  constructor(readonly source: MediaStreamTrack) {
    [this.track] = this.canvas.captureStream().getVideoTracks() as [MediaStreamTrack];
    this.player.muted = this.player.playsInline = true;
    this.player.srcObject = new MediaStream([source]);
    // It rejects only after close.
    this.player.play().catch(() => undefined);
    this.player.requestVideoFrameCallback(() => this.drawFrame());
  }

  close(): void {
    this.player.srcObject = null;
    this.track.stop();
  }

  private drawFrame(): void {
    const { canvas, context, player } = this;
    if (!context || !player.srcObject) return;
    const { videoWidth, videoHeight } = player;
    const [width, height] =
      this.degrees % 180 === 0 ? [videoWidth, videoHeight] : [videoHeight, videoWidth];
    if (canvas.width !== width || canvas.height !== height)
      Object.assign(canvas, { width, height });
    context.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(this.degrees));
    context.drawImage(player, -videoWidth / 2, -videoHeight / 2);
    player.requestVideoFrameCallback(() => this.drawFrame());
  }
}
