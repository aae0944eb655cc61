// A source that supplies frames by itself does so within this many samples.
const MIN_IDLE_SAMPLE_COUNT = 3;
const SINK_LIFETIME_MS = 500;

export interface LayerStatistics extends RTCOutboundRtpStreamStats {
  mid?: string;
  mediaSourceId?: string;
  keyFramesEncoded?: number;
}

/**
 * Detects a keyframe request that one sender cannot answer. Chromium encodes a keyframe only from
 * the source's next frame, which a static canvas never supplies. Nor does it encode a dropped frame
 * later.
 */
export class IdleSourceDetector {
  private counts = { frames: 0, keyframes: 0, requests: 0 };
  private idleSampleCount = 0;
  private hasOpenRequest = false;
  private sourceFrameCount = 0;
  private sourceIdleSampleCount = 0;
  // As of the source's latest pause.
  private droppedFrameCount = 0;

  /** `layers` are the sender's statistics. Returns whether the source must repeat its frame. */
  addSample(layers: LayerStatistics[], sourceFrameCount: number): boolean {
    const hasDroppedFrame = this.detectDroppedFrame(layers, sourceFrameCount);
    return this.detectOpenRequest(layers) || hasDroppedFrame;
  }

  private detectDroppedFrame(layers: LayerStatistics[], sourceFrameCount: number): boolean {
    const isIdle = sourceFrameCount === this.sourceFrameCount;
    this.sourceFrameCount = sourceFrameCount;
    this.sourceIdleSampleCount = isIdle ? this.sourceIdleSampleCount + 1 : 0;
    if (this.sourceIdleSampleCount !== MIN_IDLE_SAMPLE_COUNT) return false;
    const previousCount = this.droppedFrameCount;
    const encodedCount = Math.max(0, ...layers.map(({ framesEncoded = 0 }) => framesEncoded));
    this.droppedFrameCount = sourceFrameCount - encodedCount;
    return this.droppedFrameCount > previousCount;
  }

  private detectOpenRequest(layers: LayerStatistics[]): boolean {
    const previous = this.counts;
    const counts = (this.counts = { frames: 0, keyframes: 0, requests: 0 });
    for (const { framesEncoded = 0, keyFramesEncoded = 0, pliCount = 0 } of layers) {
      counts.frames += framesEncoded;
      counts.keyframes += keyFramesEncoded;
      counts.requests += pliCount;
    }
    this.idleSampleCount = counts.frames > previous.frames ? 0 : this.idleSampleCount + 1;
    this.hasOpenRequest ||= counts.requests > previous.requests;
    this.hasOpenRequest &&= counts.keyframes === previous.keyframes;
    // A gateway can request nothing of a stream that has not started.
    this.hasOpenRequest ||= counts.frames === 0 && Math.log2(this.idleSampleCount) % 1 === 0;
    if (!this.hasOpenRequest || this.idleSampleCount < MIN_IDLE_SAMPLE_COUNT) return false;
    this.hasOpenRequest = false;
    return true;
  }
}

/** When a track gets another sink, Chromium gives the source's latest frame to all of them. */
export function repeatLatestFrame(track: MediaStreamTrack): void {
  const video = document.createElement("video");
  video.srcObject = new MediaStream([track]);
  setTimeout(() => (video.srcObject = null), SINK_LIFETIME_MS);
}
